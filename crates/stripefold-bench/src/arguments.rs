//! The command line of `stripefold bench`.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::{Args, ValueEnum, value_parser};
use humantime::{Duration, Timestamp};
use serde::{Deserialize, Serialize};

use crate::MeasuredProcess;

pub(crate) const MAX_DURATION: std::time::Duration = std::time::Duration::from_secs(7 * 24 * 3600);

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum TemporaryName {
    /// NAME.tmp
    Suffix,
    /// A random name beside the target, as from mkstemp
    Random,
    /// A random name in a shared sibling directory
    Sibling,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    /// Create, write, fsync and close small files in a few shared directories
    Create,
    /// The same under a temporary name, followed by a rename
    CreateRename,
    /// Read each created file once, through another client
    ReadCold,
    /// Read a small set of created files again and again
    ReadWarm,
    /// List the shared directories and stat each created file
    List,
    /// Delete the created files
    Unlink,
    /// Stat headers in a shared tree
    Stat,
    /// Stat names that are absent from that tree
    StatAbsent,
    /// 50% stat, 35% failed lookups, 10% header reads and 5% creates
    Mix,
    /// Read a cached header that one worker replaces every 5 s
    HeaderChange,
    /// Append blocks to a log, with an fsync after each
    Append,
    /// Read and overwrite blocks of a file
    RandomIo,
    /// Write one large file per worker
    StreamWrite,
    /// Read those files through another client
    StreamRead,
    /// All workers read one large file
    SharedRead,
}

impl Workload {
    pub fn get_name(self) -> String {
        self.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
    }
}

#[derive(Args, Clone, Debug)]
pub struct RunArguments {
    /// The phases to run, in order
    #[arg(required = true)]
    pub workloads: Vec<Workload>,
    /// Concurrent workers, spread over the mounts or clients
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u32).range(1..=65536))]
    pub workers: u32,
    /// The length of each phase that has no fixed amount of work
    #[arg(long, default_value = "10s")]
    pub duration: Duration,
    /// Operations per second of this generator, open-loop [default: closed-loop]
    #[arg(long)]
    pub rate: Option<f64>,
    /// Workloads that ignore --rate, such as the read-cold that verifies an open loop's files
    #[arg(long = "closed-loop", value_name = "WORKLOAD", value_delimiter = ',')]
    pub closed_loop_workloads: Vec<Workload>,
    /// Determines all names, contents and choices [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Write the results as JSON to this file
    #[arg(long, value_name = "FILE")]
    pub output: Option<PathBuf>,
    /// Keep the files after the last phase
    #[arg(long)]
    pub keep: bool,
    /// A client counts as stalled if one operation takes this long
    #[arg(long, default_value = "100ms")]
    pub stall_threshold: Duration,

    /// The shared directories that receive the created files
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u32).range(1..=65536), help_heading = "Data")]
    pub directories: u32,
    /// How create-rename names a file before its rename
    #[arg(long, value_name = "STYLE", default_value = "suffix", help_heading = "Data")]
    pub temporary_name: TemporaryName,
    /// The size of created files and headers
    #[arg(long, default_value = "16KiB", help_heading = "Data")]
    pub file_size: ByteSize,
    /// Draw sizes log-uniformly from --file-size to this size
    #[arg(long, help_heading = "Data")]
    pub max_file_size: Option<ByteSize>,
    /// The files in the shared header tree
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(1..=1_000_000), help_heading = "Data")]
    pub headers: u32,
    /// The size of one append, random read or overwrite
    #[arg(long, default_value = "4KiB", help_heading = "Data")]
    pub block_size: ByteSize,
    /// The size of each worker's file in random-io
    #[arg(long, default_value = "16MiB", help_heading = "Data")]
    pub random_file_size: ByteSize,
    /// The share of overwrites in random-io
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u8).range(0..=100), help_heading = "Data")]
    pub write_percent: u8,
    /// The size of each large file
    #[arg(long, default_value = "256MiB", help_heading = "Data")]
    pub stream_size: ByteSize,
    /// The Zipf exponent for choosing headers, files and blocks; 0 is uniform
    #[arg(long, default_value_t = 0.99, help_heading = "Data")]
    pub skew: f64,
    /// Skip fsync. Stripefold is durable at close; most other file systems are not
    #[arg(long, help_heading = "Data")]
    pub no_fsync: bool,

    /// This generator's index, from 0
    #[arg(long, default_value_t = 0, help_heading = "Several generators")]
    pub generator_index: u32,
    /// The number of generators. They need the same seed and options
    #[arg(long, default_value_t = 1, help_heading = "Several generators")]
    pub generator_count: u32,
    /// The earliest start of the first phase, in UTC, such as 2027-01-06T12:00:00Z
    #[arg(long, help_heading = "Several generators")]
    pub start_time: Option<Timestamp>,
    /// The number of earlier runs with this seed, killed or not. Above 0, the generator uses their
    /// directories and starts its first phase without waiting for the other generators
    #[arg(long, default_value_t = 0, help_heading = "Several generators")]
    pub restart_count: u16,

    /// The processes whose costs each phase reports.
    #[arg(skip)]
    pub measured_processes: Vec<MeasuredProcess>,
}

impl RunArguments {
    pub(crate) fn validate(&self) -> Result<()> {
        let Self { generator_index, generator_count, block_size, file_size, .. } = *self;
        ensure!(
            generator_index < generator_count,
            "--generator-index {generator_index} must be below --generator-count {generator_count}"
        );
        ensure!(generator_count == 1 || self.seed.is_some(), "--generator-count needs --seed");
        ensure!(
            self.rate.is_none_or(|rate| (0.01..=1e9).contains(&rate)),
            "--rate must be from 0.01 to 1e9"
        );
        ensure!((0.0..=10.0).contains(&self.skew), "--skew {} must be from 0 to 10", self.skew);
        ensure!(self.restart_count == 0 || self.seed.is_some(), "--restart-count needs --seed");
        ensure!(*self.duration <= MAX_DURATION, "--duration must be at most 7 days");
        ensure!(
            (file_size..=ByteSize::gib(1)).contains(&self.max_file_size.unwrap_or(file_size)),
            "--file-size must be at most --max-file-size, and both at most 1 GiB"
        );
        ensure!(
            (8..=1 << 20).contains(&block_size.0) && block_size.0 % 8 == 0,
            "--block-size {block_size} must be a multiple of 8 from 8 bytes to 1 MiB"
        );
        ensure!(
            (1..=1 << 24).contains(&(self.random_file_size.0 / block_size.0)),
            "--random-file-size {} must hold 1 to 2^24 blocks of --block-size {block_size}",
            self.random_file_size
        );
        let (mut has_outputs, mut has_streams) = (false, false);
        for workload in &self.workloads {
            match workload {
                Workload::Create | Workload::CreateRename | Workload::Mix => has_outputs = true,
                Workload::ReadCold | Workload::ReadWarm | Workload::List | Workload::Unlink => {
                    ensure!(
                        has_outputs,
                        "{} must follow create, create-rename or mix",
                        workload.get_name()
                    );
                    has_outputs = *workload != Workload::Unlink;
                }
                Workload::HeaderChange => {
                    ensure!(self.restart_count == 0, "header-change needs --restart-count 0")
                }
                Workload::StreamWrite => has_streams = true,
                Workload::StreamRead => {
                    ensure!(has_streams, "stream-read must follow stream-write")
                }
                _ => {}
            }
        }
        Ok(())
    }
}

#[derive(Args, Clone, Debug)]
pub struct BuildArguments {
    /// An archive that `tar` can extract
    #[arg(long, value_name = "FILE")]
    pub tarball: PathBuf,
    /// The first mount extracts the sources, the next builds, and the one after it verifies
    #[arg(long = "mount", value_name = "DIR", required = true, value_delimiter = ',')]
    pub mounts: Vec<PathBuf>,
    /// A directory on a local disk for the reference build [default: the temporary directory]
    #[arg(long, value_name = "DIR")]
    pub reference: Option<PathBuf>,
    /// Outputs with this suffix must equal those of the reference build; others must exist
    #[arg(long = "compare-suffix", value_name = "SUFFIX", default_value = ".o")]
    pub compared_suffixes: Vec<String>,
    /// Write the results as JSON to this file
    #[arg(long, value_name = "FILE")]
    pub output: Option<PathBuf>,
    /// The build command, run in the archive's top directory [default: only extract]
    #[arg(last = true)]
    pub command: Vec<OsString>,
}

#[derive(Args, Clone, Debug)]
pub struct MergeArguments {
    /// The JSON results of all generators of one run
    #[arg(required = true, value_name = "FILE")]
    pub inputs: Vec<PathBuf>,
    /// Also print the windows between these seconds of each phase, such as 10,20,25
    #[arg(long = "split-at", value_name = "SECOND", value_delimiter = ',')]
    pub window_boundaries: Vec<u32>,
    /// Count stalled clients at a higher threshold than the run did
    #[arg(long)]
    pub stall_threshold: Option<Duration>,
    /// Write the merged results as JSON to this file
    #[arg(long, value_name = "FILE")]
    pub output: Option<PathBuf>,
}
