# Draws results.csv as results.svg. Run in this directory: gnuplot plot.gnuplot
# For another format: gnuplot -e 'terminal_name = "pngcairo"; output_path = "results.png"' plot.gnuplot
if (!exists("terminal_name")) { terminal_name = "svg"; output_path = "results.svg" }
set terminal @terminal_name size 1080,800 font "sans-serif,10" background "white" noenhanced
set output output_path
set datafile separator comma
set datafile columnheaders

array systems = ["Stripefold", "Baseline", "CephFS", "GlusterFS", "MooseFS", "ext4"]
array colors = [0x1f6fc5, 0x9dc3ec, 0xd9913d, 0xd9913d, 0xd9913d, 0xb0b0b0]
array measurements = ["make", "no-op-make", "untar", "create-64", "create-rename-64", "create-1", \
    "read-cold-64", "list-64", "unlink-64", "stream-write-1", "stream-write-8", "stream-read-8"]
array titles = ["make -j16 of git, s (less is better)", "No-op make, s (less is better)", \
    "untar of git, s (less is better)", "Creates/s, 64 threads", "Creates with rename/s, 64 threads", \
    "Creates/s, 1 thread", "Cold reads/s, 64 threads", "Listed entries/s, with stat", \
    "Unlinks/s, 64 threads", "Write MiB/s, 1 stream", "Write MiB/s, 8 streams", "Read MiB/s, 8 streams"]

get_row(name) = sum [i = 1:|systems|] (systems[i] eq name ? i : 0)
select_value(name) = strcol("measurement") eq measurements[panel] && \
    get_row(strcol("system")) <= row_count ? column(name) : NaN
format_value(value) = value >= 10000 ? sprintf("%.0fk", value / 1000) : \
    value >= 100 ? sprintf("%.0f", value) : sprintf("%.3g", value)

unset key
unset xtics
set border 2 linecolor "#808080"
set ytics () scale 0
do for [i = 1:|systems|] { set ytics add (systems[i] i) }
set style fill solid noborder
set multiplot layout 4,3 title "Bars: median. Lines: range of the runs. No bar: timeout or not run. MooseFS does not sync."
do for [panel = 1:|measurements|] {
    set title titles[panel] font "sans-serif,11" offset 0,-0.6
    # After the first 3 panels, ext4 would make the other bars too short to compare.
    row_count = panel <= 3 ? |systems| : |systems| - 1
    set autoscale
    stats "results.csv" using (select_value("max")) nooutput
    set xrange [0:STATS_max * 1.25]
    set yrange [row_count + 0.6:0.4]
    plot "results.csv" using (row = get_row(strcol("system")), 0):(row):(0):(select_value("median")): \
            (row - 0.36):(row + 0.36):(row ? colors[row] : 0) with boxxyerror linecolor rgb variable, \
        "" using (select_value("min")):(get_row(strcol("system"))):(column("max") - column("min")):(0) \
            with vectors nohead linecolor "black", \
        "" using (select_value("max")):(get_row(strcol("system"))):(format_value(column("median"))) \
            with labels left offset 0.5,0
}
unset multiplot
