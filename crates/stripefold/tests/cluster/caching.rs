//! Leases, hot directories and huge directories on real mounts.
//!
//! The bounds on stalls are asserted in simulated time, in `stripefold-sim`. Here they are printed.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use stripefold_client::{Client, LookupReply};
use stripefold_platform::Runtime;
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::{FileKind, InodeId, Name, Role};

use crate::harness::{TestCluster, wait_until};
use crate::posix::support::{list_names, repeat_during, run_script, save_file, warm_caches};

const METADATA_NODES: [&str; 3] = ["metadata-0", "metadata-1", "metadata-2"];

fn count_requests(cluster: &TestCluster, process: &str, side: &str, methods: &[&str]) -> f64 {
    let read_count = |method| {
        let series = format!("stripefold_rpc_{side}_requests_total{{method=\"{method}\"");
        cluster.read_metric(process, &series)
    };
    methods.iter().map(read_count).sum()
}

#[test]
fn warm_tree_stays_local_across_lease_terms_and_is_never_stale() {
    const LEASE_TERM: Duration = Duration::from_secs(2);
    let cluster = TestCluster::configure().with_setting("lease_term=2s").start();
    let [a, b] = cluster.get_mounts();
    run_script(
        &a,
        "for d in {0..9}; do mkdir $d; for f in {0..9}; do echo old > $d/$f; done; done",
    );
    let walk_tree = || {
        for directory in list_names(&b).iter().map(|name| b.join(name)) {
            assert!(!directory.join("absent").exists());
            for file in list_names(&directory) {
                assert_eq!(fs::read_to_string(directory.join(file)).unwrap(), "old\n");
            }
        }
    };
    let methods = [
        "Lookup",
        "LookupAndLease",
        "GetInodes",
        "GetInodesAndLease",
        "GetExtents",
        "ReadDirectory",
        "AcquireLeases",
        "Mutate",
    ];
    let count_requests = || count_requests(&cluster, "mount-1", "client", &methods);
    // On a loaded machine a term can lapse, and the attempt is repeated.
    wait_until("a walk after two lease terms sends no request", || {
        walk_tree();
        sleep(LEASE_TERM);
        let request_count = count_requests();
        sleep(LEASE_TERM);
        walk_tree();
        request_count > 0.0 && count_requests() == request_count
    });

    let read_file = |path| fs::read_to_string(b.join(path)).map_err(|error| error.kind());
    save_file(a.join("0/0"), "new").unwrap();
    assert_eq!(read_file("0/0").unwrap(), "new");
    fs::rename(a.join("1/0"), a.join("2/absent")).unwrap();
    assert_eq!(read_file("2/absent").unwrap(), "old\n");
    assert_eq!(read_file("1/0"), Err(ErrorKind::NotFound));
    fs::remove_file(a.join("3/0")).unwrap();
    assert_eq!(read_file("3/0"), Err(ErrorKind::NotFound));
}

/// Creates files in `hot` from 8 threads on two mounts during `action`, which receives the number
/// of creates and the longest one in microseconds. Then checks that the directory lists each file.
fn run_concurrent_creates(cluster: &TestCluster, action: impl FnOnce(&AtomicU64, &AtomicU64)) {
    let mounts = cluster.get_mounts();
    fs::create_dir(mounts[0].join("hot")).unwrap();
    let (create_count, longest_create) = (AtomicU64::new(0), AtomicU64::new(0));
    let create_file = |thread_index: usize, index| {
        let start = Instant::now();
        save_file(mounts[thread_index % 2].join(format!("hot/{thread_index}-{index}")), "x")
            .unwrap();
        longest_create.fetch_max(start.elapsed().as_micros() as u64, Ordering::Relaxed);
        create_count.fetch_add(1, Ordering::Relaxed);
    };
    repeat_during(8, create_file, || action(&create_count, &longest_create));
    assert_eq!(list_names(mounts[1].join("hot")).len() as u64, create_count.into_inner());
}

fn wait_for_creates(create_count: &AtomicU64, count: u64) {
    let expected_count = create_count.load(Ordering::Relaxed) + count;
    wait_until("files are created", || create_count.load(Ordering::Relaxed) >= expected_count);
}

#[test]
fn creates_in_one_directory_spread_over_all_metadata_nodes() {
    let cluster = TestCluster::configure().with_setting("directory_split_entries=256").start();
    run_concurrent_creates(&cluster, |create_count, _| {
        let count_mutations =
            || METADATA_NODES.map(|node| count_requests(&cluster, node, "server", &["Mutate"]));
        wait_for_creates(create_count, 300);
        // An election on a loaded machine unbalances the leaders until the controller moves them.
        wait_until("each node receives a third of the mutations", || {
            let before = count_mutations();
            wait_for_creates(create_count, 1000);
            let counts: Vec<_> = count_mutations()
                .iter()
                .zip(before)
                .map(|(after, before)| after - before)
                .collect();
            println!("mutations per node: {counts:?}");
            counts.iter().all(|count| (0.28..0.39).contains(&(count / counts.iter().sum::<f64>())))
        });
    });
}

#[test]
fn path_walks_fetch_no_times_of_a_changing_directory_needs_root() {
    let cluster = TestCluster::configure().with_setting("directory_split_entries=16").start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("outputs"));
    fs::create_dir(&a).unwrap();
    let count_reports = || count_requests(&cluster, "mount-1", "client", &["GetPartitionReport"]);
    let exchange_file = |index: usize| {
        let name = index.to_string();
        fs::write(b.join(format!("own-{index}")), "").unwrap();
        fs::write(a.join(&name), "output").unwrap();
        assert_eq!(fs::metadata(b.join(&name)).unwrap().len(), 6);
        assert_eq!(fs::read(b.join(&name)).unwrap(), b"output");
    };
    (0..20).for_each(exchange_file);
    let read_mtime = || fs::metadata(&b).unwrap().modified().unwrap();
    let (mtime, report_count) = (read_mtime(), count_reports());
    (20..120).for_each(exchange_file);
    let report_count = count_reports() - report_count;
    assert!(report_count < 100.0, "100 files sent {report_count} GetPartitionReport");
    assert!(read_mtime() > mtime);
}

#[test]
fn create_in_a_hot_directory_fetches_no_attributes() {
    let cluster = TestCluster::configure().with_setting("directory_split_entries=256").start();
    run_concurrent_creates(&cluster, |create_count, _| {
        let count_fetches = || -> f64 {
            let count = |node| {
                count_requests(&cluster, node, "server", &["GetInodes", "GetInodesAndLease"])
            };
            METADATA_NODES.map(count).iter().sum()
        };
        wait_for_creates(create_count, 300);
        // The directory's times are refreshed by the clock, whatever the rate of creates.
        let fetch_count = count_fetches();
        wait_for_creates(create_count, 1000);
        let fetch_count = count_fetches() - fetch_count;
        assert!(fetch_count < 700.0, "1,000 creates sent {fetch_count} GetInodes");
    });
}

#[test]
fn concurrent_creates_continue_when_a_metadata_node_is_killed_or_paused() {
    let cluster = TestCluster::configure().with_setting("directory_split_entries=256").start();
    run_concurrent_creates(&cluster, |create_count, longest_create| {
        let measure_stall = |label: &str, inject_fault: &dyn Fn()| {
            longest_create.store(0, Ordering::Relaxed);
            inject_fault();
            sleep(Duration::from_secs(1));
            wait_for_creates(create_count, 500);
            let stall = Duration::from_micros(longest_create.load(Ordering::Relaxed));
            println!("longest create, {label}: {stall:?}");
        };
        wait_for_creates(create_count, 500);
        measure_stall("no fault", &|| {});
        measure_stall("node killed", &|| cluster.kill_process(METADATA_NODES[0]));
        cluster.start_process(METADATA_NODES[0]);
        cluster.wait_for_health(stripefold_protocol::controller::Health::Ok);
        measure_stall("node paused", &|| cluster.pause_process(METADATA_NODES[1]));
        cluster.resume_process(METADATA_NODES[1]);
    });
}

#[test]
fn cached_name_does_not_survive_its_move_to_a_hot_directory() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "for d in {0..9}; do mkdir $d; touch $d/file; done");
    run_concurrent_creates(&cluster, |create_count, _| {
        wait_for_creates(create_count, 500);
        for index in 0..10 {
            let source = a.join(format!("{index}/file"));
            warm_caches(|| assert!(source.exists()));
            let start = Instant::now();
            fs::rename(source, a.join("hot/moved")).unwrap();
            println!("renamed in {:?}", start.elapsed());
            fs::remove_file(b.join("hot/moved")).unwrap();
            assert!(!a.join("hot/moved").exists());
        }
    });
}

/// Creates `0`, `1` and so on in the directory `huge`. One kernel creates one file at a time in a
/// directory, so this uses the client library.
fn fill_directory(cluster: &TestCluster, entry_count: usize) {
    let options = cluster.local.get_cluster_options();
    let (config, network) =
        (options.load_config().unwrap(), options.create_network(&[Role::Client]).unwrap());
    let tokio = tokio::runtime::Runtime::new().unwrap();
    tokio.block_on(async {
        let runtime = Runtime::from_tokio(tokio.handle().clone());
        let client = Client::connect(runtime, network, config).await.unwrap();
        let reply = client.lookup(InodeId::ROOT, &Name::new(b"huge").unwrap()).await.unwrap();
        let LookupReply::Found(directory) = reply else { panic!("the directory is absent") };
        let (kind, symlink_target) = (FileKind::Regular, Default::default());
        let inode = NewInode { symlink_target, ..NewInode::new(kind, 0o644, 0, 0) };
        let create_file = async |index: usize| {
            let name = Name::new(index.to_string().as_bytes())?;
            client.make_node(directory.attributes.inode.id, &name, inode.clone()).await.map(drop)
        };
        let creates = stream::iter(0..entry_count).map(create_file).buffer_unordered(1024);
        creates.try_collect::<()>().await.unwrap();
        client.shut_down().await.unwrap();
    });
}

fn read_peak_memory(cluster: &TestCluster, process: &str) -> u64 {
    let pid = cluster.get_process(process).pid.unwrap();
    let status = fs::read_to_string(Path::new("/proc").join(format!("{pid}/status"))).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() << 10
}

/// `STRIPEFOLD_LISTING_ENTRIES=5000000` runs it at full size.
#[test]
fn huge_directory_lists_each_entry_once_while_it_changes() {
    const CACHE_BYTES: u64 = 8 << 20;
    const MAX_OTHER_BYTES: u64 = 256 << 20;
    let entry_count =
        std::env::var("STRIPEFOLD_LISTING_ENTRIES").map_or(50_000, |count| count.parse().unwrap());
    let cluster = TestCluster::configure()
        .with_setting(&format!("metadata_cache_size={CACHE_BYTES}B"))
        .with_lifetime(Duration::from_secs(300 + entry_count as u64 / 1000))
        .start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("huge"));
    fs::create_dir(&a).unwrap();
    let start = Instant::now();
    fill_directory(&cluster, entry_count);
    println!("created {entry_count} entries in {:?}", start.elapsed());

    let check_listing = || {
        let (start, mut is_listed) = (Instant::now(), vec![false; entry_count]);
        let mut transient_names = std::collections::HashSet::new();
        for entry in fs::read_dir(&b).unwrap() {
            let name = entry.unwrap().file_name().into_string().unwrap();
            let is_new = match name.parse::<usize>() {
                Ok(index) => !std::mem::replace(&mut is_listed[index], true),
                Err(_) => transient_names.insert(name.clone()),
            };
            assert!(is_new, "{name} is listed twice");
        }
        assert_eq!(is_listed.iter().position(|is_listed| !is_listed), None, "an entry is missing");
        println!("listed them in {:?}", start.elapsed());
    };
    let change_directory = |thread_index, index| {
        let get_path = |index: usize| a.join(format!("transient-{thread_index}-{index}"));
        save_file(get_path(index), "").unwrap();
        if index % 2 == 1 {
            fs::remove_file(get_path(index - 1)).unwrap();
        }
    };
    let initial_bytes = read_peak_memory(&cluster, "mount-1");
    repeat_during(2, change_directory, check_listing);
    // Without changes the mount gets leases, and caches what it lists.
    sleep(Duration::from_secs(2));
    check_listing();

    let peak_bytes = read_peak_memory(&cluster, "mount-1");
    println!("peak memory of the mount: {} MiB, {} before", peak_bytes >> 20, initial_bytes >> 20);
    assert!(peak_bytes < CACHE_BYTES + MAX_OTHER_BYTES);
    let cache_bytes = cluster.read_metric("mount-1", "stripefold_client_metadata_cache_bytes");
    assert!(cache_bytes < 1.1 * CACHE_BYTES as f64, "{cache_bytes}");
}

/// The kernel keeps each inode that it has looked up, and the mount has no table of them.
#[test]
#[ignore = "creates a million files"]
fn mount_memory_is_bounded_while_the_kernel_holds_a_million_inodes() {
    const INODE_COUNT: usize = 1_000_000;
    const THREAD_COUNT: usize = 32;
    const MAX_BYTES: u64 = (64 + 256) << 20;
    let cluster = TestCluster::configure()
        .with_setting("metadata_cache_size=64MiB")
        .with_lifetime(Duration::from_secs(1800))
        .start();
    let directory = cluster.get_mountpoint(1).join("huge");
    fs::create_dir(&directory).unwrap();
    fill_directory(&cluster, INODE_COUNT);
    std::thread::scope(|scope| {
        for thread_index in 0..THREAD_COUNT {
            let indexes = (thread_index..INODE_COUNT).step_by(THREAD_COUNT);
            let mut paths = indexes.map(|index| directory.join(index.to_string()));
            scope.spawn(move || assert!(paths.all(|path| path.is_file())));
        }
    });
    let peak_bytes = read_peak_memory(&cluster, "mount-1");
    println!("peak memory of the mount: {} MiB", peak_bytes >> 20);
    assert!(peak_bytes < MAX_BYTES);
}
