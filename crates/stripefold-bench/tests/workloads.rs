//! The workloads on a local directory, and on a file system that gives wrong answers.

use std::fs::{self, File};
use std::io::Result;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use clap::{Args, Parser};
use serde_json::{Value, json};
use stripefold_bench::{
    FileSystem, MountedDirectory, OpenMode, PhaseReport, Report, merge_reports, run_build,
    run_namespace_workload, run_workloads,
};

const SMALL_RUN: &str = "--workers 3 --duration 50ms --headers 20 --random-file-size 64KiB --stream-size 2500KiB --no-fsync";

fn parse_arguments<T: Args>(line: &str) -> T {
    #[derive(Parser)]
    struct CommandLine<T: Args> {
        #[command(flatten)]
        arguments: T,
    }
    CommandLine::try_parse_from(["bench"].into_iter().chain(line.split_whitespace()))
        .unwrap()
        .arguments
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    None,
    FlippedBit,
    LostWrite,
    WrongSize,
    PhantomName,
    MissingEntry,
    RepeatedEntry,
    IgnoredUnlink,
    StaleRename,
    SlowStat,
}

struct DefectiveDirectory(MountedDirectory, Defect);

impl FileSystem for DefectiveDirectory {
    type File = (File, OpenMode);

    const IS_BLOCKING: bool = true;

    async fn create_directory(&self, path: &str) -> Result<()> {
        self.0.create_directory(path).await
    }

    async fn remove_directory(&self, path: &str) -> Result<()> {
        self.0.remove_directory(path).await
    }

    async fn list_directory(&self, path: &str) -> Result<Vec<(String, bool)>> {
        let mut names = self.0.list_directory(path).await?;
        match self.1 {
            Defect::MissingEntry => drop(names.pop()),
            Defect::RepeatedEntry => names.extend(names.last().cloned()),
            _ => {}
        }
        Ok(names)
    }

    async fn get_size(&self, path: &str) -> Result<Option<u64>> {
        let size = self.0.get_size(path).await?;
        if self.1 == Defect::SlowStat {
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(match self.1 {
            Defect::WrongSize => size.map(|size| size + 1),
            Defect::PhantomName if path.contains("header") => size.or(Some(0)),
            _ => size,
        })
    }

    async fn rename_file(&self, source: &str, target: &str) -> Result<()> {
        if self.1 == Defect::StaleRename && self.0.get_size(target).await?.is_some() {
            return self.0.remove_file(source).await;
        }
        self.0.rename_file(source, target).await
    }

    async fn remove_file(&self, path: &str) -> Result<()> {
        if self.1 == Defect::IgnoredUnlink { Ok(()) } else { self.0.remove_file(path).await }
    }

    async fn open_file(&self, path: &str, mode: OpenMode) -> Result<Self::File> {
        Ok((self.0.open_file(path, mode).await?, mode))
    }

    async fn read_at(&self, file: &Self::File, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let count = self.0.read_at(&file.0, offset, buffer).await?;
        if self.1 == Defect::FlippedBit && count > 0 {
            buffer[count - 1] ^= 1;
        }
        Ok(count)
    }

    async fn write_at(&self, file: &Self::File, offset: u64, data: &[u8]) -> Result<()> {
        let is_lost = self.1 == Defect::LostWrite && file.1 != OpenMode::Create;
        if is_lost { Ok(()) } else { self.0.write_at(&file.0, offset, data).await }
    }

    async fn sync_file(&self, file: &Self::File) -> Result<()> {
        self.0.sync_file(&file.0).await
    }

    async fn close_file(&self, file: Self::File) -> Result<()> {
        self.0.close_file(file.0).await
    }
}

async fn run_in_directory(path: &Path, defect: Defect, line: &str) -> anyhow::Result<Report> {
    let open_client = |_| DefectiveDirectory(MountedDirectory::open(path).unwrap(), defect);
    run_workloads(parse_arguments(line), (0..2).map(open_client).collect()).await
}

/// Repeats with a longer duration if a loaded machine left a phase without operations.
async fn run_small_workloads(defect: Defect, workloads: &str) -> anyhow::Result<()> {
    for duration in ["50ms", "500ms", "5s"] {
        let directory = tempfile::tempdir()?;
        let line = format!("{workloads} {}", SMALL_RUN.replace("50ms", duration));
        let report = run_in_directory(directory.path(), defect, &line).await?;
        assert_eq!(fs::read_dir(directory.path())?.count(), 0);
        if report.phases.iter().all(|phase| phase.measurements.operation_count > 0) {
            return Ok(());
        }
    }
    panic!("a phase of {workloads} has no operations");
}

#[tokio::test]
async fn all_workloads_pass_on_a_local_directory() {
    let workloads = "create create-rename mix read-cold read-warm list unlink stat stat-absent append \
        header-change random-io stream-write stream-read shared-read --file-size 0 --max-file-size 100KiB";
    run_small_workloads(Defect::None, workloads).await.unwrap();
}

#[tokio::test]
async fn each_defect_is_detected() {
    let cases = [
        (Defect::FlippedBit, "create read-cold", "wrong byte at offset 16383"),
        (Defect::FlippedBit, "stream-write stream-read", "wrong byte at offset 1048575"),
        (Defect::FlippedBit, "shared-read", "wrong byte"),
        (Defect::LostWrite, "random-io --write-percent 100", "wrong byte"),
        (Defect::LostWrite, "append --rate 1000", "unexpected end of file"),
        (Defect::WrongSize, "stat", "has size Some(16385)"),
        (Defect::PhantomName, "stat-absent", "expected None"),
        (Defect::MissingEntry, "create list", "lacks 1 files"),
        (Defect::RepeatedEntry, "create list", "unexpectedly"),
        (Defect::IgnoredUnlink, "create unlink", "unexpectedly"),
        (Defect::StaleRename, "header-change header-change", "read header version 0"),
        (Defect::None, "read-cold", "must follow create"),
        (Defect::None, "append --block-size 5", "multiple of 8"),
    ];
    for (defect, workloads, expected) in cases {
        let message = format!("{:#}", run_small_workloads(defect, workloads).await.unwrap_err());
        assert!(message.contains(expected), "{defect:?}: {message}");
    }
}

#[tokio::test]
async fn namespace_workloads_verify_their_answers() {
    let directory = tempfile::tempdir().unwrap();
    let run_workload = |workload: &str, defect| {
        let client = DefectiveDirectory(MountedDirectory::open(directory.path()).unwrap(), defect);
        let line = format!("{workload} --directories 3 --workers 2");
        run_namespace_workload(parse_arguments(&line), vec![client])
    };
    for workload in ["load", "create-new", "create-old", "unlink", "stat", "stat-absent", "list"] {
        run_workload(&format!("{workload} --duration 20ms"), Defect::None).await.unwrap();
    }
    for workload in ["stat", "list"] {
        let error = run_workload(workload, Defect::WrongSize).await.unwrap_err();
        assert!(format!("{error:#}").contains("has size"), "{error:#}");
    }
}

#[tokio::test]
async fn open_loop_latency_includes_the_backlog() {
    let directory = tempfile::tempdir().unwrap();
    let line = "stat --workers 1 --headers 1 --duration 200ms --rate 1000 --stall-threshold 10ms";
    let phase =
        &run_in_directory(directory.path(), Defect::SlowStat, line).await.unwrap().phases[0];
    let measurements = &phase.measurements;
    assert!((150..250).contains(&(measurements.operation_count + measurements.unsent_count)));
    assert!(measurements.get_latency(0.5) > Duration::from_millis(200));
    assert_eq!(
        (measurements.count_stalled_clients(phase.stall_threshold), phase.client_count),
        (1, 1)
    );
}

#[tokio::test]
async fn a_closed_loop_workload_ignores_the_rate() {
    run_small_workloads(Defect::None, "stat --rate 0.01 --closed-loop stat").await.unwrap();
}

#[tokio::test]
async fn results_of_several_generators_merge() {
    let directory = tempfile::tempdir().unwrap();
    let inputs = [0, 1].map(|index| directory.path().join(format!("{index}.json")));
    let lines = [0, 1].map(|index| {
        let output = inputs[index].display();
        format!("mix list {SMALL_RUN} --seed 1 --generator-count 2 --generator-index {index} --output {output}")
    });
    let runs = lines.iter().map(|line| run_in_directory(directory.path(), Defect::None, line));
    let reports = futures::future::try_join_all(runs).await.unwrap();
    let merge_files = |indexes: &[usize]| {
        let paths = indexes.iter().map(|index| format!("{} ", inputs[*index].display()));
        merge_reports(&parse_arguments(&paths.collect::<String>()))
    };
    let merged = &merge_files(&[0, 1]).unwrap().phases[0].measurements;
    let parts = reports.iter().map(|report| &report.phases[0].measurements);
    assert_eq!(merged.operation_count, parts.clone().map(|part| part.operation_count).sum::<u64>());
    assert_eq!(Some(merged.get_latency(1.0)), parts.map(|part| part.get_latency(1.0)).max());
    assert!(merge_files(&[0]).is_err() && merge_files(&[0, 1, 1]).is_err());
}

#[tokio::test]
async fn a_restarted_generator_uses_the_directories_and_waits_for_no_other() {
    let directory = tempfile::tempdir().unwrap();
    let line = format!("create read-cold {SMALL_RUN} --seed 1 --keep");
    run_in_directory(directory.path(), Defect::None, &line).await.unwrap();
    let error = run_in_directory(directory.path(), Defect::None, &line).await.unwrap_err();
    assert!(error.to_string().contains("bench-1 exists"), "{error}");
    let line = format!("create {SMALL_RUN} --seed 1 --generator-count 2 --restart-count 1");
    run_in_directory(directory.path(), Defect::None, &line).await.unwrap();
}

/// The report of a generator with two clients. Its one operation, of `stall` microseconds, completes
/// in the second `stall_index` of a phase that starts `start_second` after noon.
fn describe_generator(index: u64, start_second: u64, stall_index: usize, stall: u64) -> Value {
    let describe_second = |is_stalled: bool| {
        let (count, stall) = if is_stalled { (1, stall) } else { (0, 0) };
        json!({
            "operation_count": count, "byte_count": 0, "latency_counts": {stall.to_string(): count},
            "max_latency_microseconds": stall, "longest_stall_microseconds": stall,
            "client_stalls": {index.to_string(): stall},
        })
    };
    let timeline: Vec<_> =
        (0..=stall_index).map(|index| describe_second(index == stall_index)).collect();
    json!({"seed": 1, "generator_count": 2, "generators": [index], "phases": [{
        "workload": "create", "client_count": 2, "stall_threshold": "100ms", "errors": [],
        "start_time": format!("2027-01-01T12:00:0{start_second}Z"), "end_time": "2027-01-01T12:00:06Z",
        "measurements": {
            "operation_count": 1, "unsent_count": 0, "byte_count": 0, "timeline": timeline,
            "latencies": [[stall * 1000, 1]],
        },
    }]})
}

#[test]
fn windows_separate_the_stalls_of_generators_with_different_start_times() {
    let directory = tempfile::tempdir().unwrap();
    let mut paths = String::new();
    for (index, start_second, stall_index, stall) in [(0, 3, 1, 200_000), (1, 0, 0, 900_000)] {
        let path = directory.path().join(format!("{index}.json"));
        let report = describe_generator(index, start_second, stall_index, stall);
        fs::write(&path, report.to_string()).unwrap();
        paths += &format!("{} ", path.display());
    }
    let list_stalls = |options: &str| {
        let report = merge_reports(&parse_arguments(&format!("{paths} {options}")))?;
        let windows = report.phases[0].split_into_windows(&[1, 4, 60])?;
        let describe_window = |window: &PhaseReport| {
            let measurements = &window.measurements;
            let stalled_count = measurements.count_stalled_clients(window.stall_threshold);
            (measurements.get_longest_stall().as_millis(), stalled_count)
        };
        anyhow::Ok(windows.iter().map(describe_window).collect::<Vec<_>>())
    };
    assert_eq!(list_stalls("--split-at 1,4").unwrap(), [(900, 1), (0, 0), (200, 1)]);
    assert_eq!(list_stalls("--stall-threshold 500ms").unwrap(), [(900, 1), (0, 0), (200, 0)]);
    assert!(
        list_stalls("--stall-threshold 50ms").is_err() && list_stalls("--split-at 4,1").is_err()
    );
}

#[test]
fn a_build_is_compared_with_the_reference() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    fs::create_dir(path.join("project")).unwrap();
    fs::write(path.join("project/same.sh"), "cp same.sh output.o").unwrap();
    fs::write(path.join("project/different.sh"), "pwd > output.o").unwrap();
    assert!(
        Command::new("tar")
            .args(["-cf", "project.tar", "project"])
            .current_dir(path)
            .status()
            .unwrap()
            .success()
    );
    let run_script = |script| {
        run_build(&parse_arguments(&format!(
            "--tarball {0}/project.tar --mount {0} -- sh {script}",
            path.display()
        )))
    };
    run_script("same.sh").unwrap();
    assert!(run_script("different.sh").unwrap_err().to_string().contains("output.o\" differs"));
}
