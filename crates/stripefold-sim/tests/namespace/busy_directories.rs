//! Path walks and listings in a directory that many mounts are changing.

use stripefold_protocol::metadata::RenameMode;

use crate::*;

/// Runs `test` while 8 mounts keep making subdirectories in a directory, split and not split.
pub fn run_busy_scenarios(test: impl AsyncFn(&Scenario, InodeId)) {
    for entry_count in [8192, 16] {
        let configure = |settings: &mut Settings| settings.directory_split_entries = entry_count;
        run_scenario(1, configure, async |scenario| {
            let directory = scenario.a.make_directory(ROOT, "jobs").await.unwrap();
            let run_writer = async |writer_index: usize| {
                let writer = scenario.cluster.add_mount(&format!("writer-{writer_index}")).await;
                for index in 0.. {
                    writer
                        .make_directory(directory, format!("{writer_index}-{index}"))
                        .await
                        .unwrap();
                    scenario.sleep(Duration::from_millis(100)).await;
                }
            };
            let run_test = async {
                scenario.sleep(Duration::from_secs(3)).await;
                test(scenario, directory).await;
            };
            tokio::select! {
                biased;
                () = run_test => {}
                _ = join_all((0..8).map(run_writer)) => unreachable!(),
            }
        });
    }
}

#[test]
fn walk_through_a_subdirectory_stays_local_and_sees_its_replacement() {
    run_busy_scenarios(async |scenario, directory| {
        let Scenario { a, b, .. } = scenario;
        let [job, other] = ["job", "other"].map(|name| create_location(directory, name));
        let walk_path = async || {
            b.client.get_needed_attributes(directory, std::future::ready(false)).await.unwrap();
            b.lookup(&job).await.unwrap()
        };
        for author in [a, b, a] {
            let expected = author.make_directory(directory, "other").await.unwrap();
            author.rename(&other, &job, RenameMode::Replace).await.unwrap();
            for round in 0..100 {
                match round {
                    ..60 => assert_eq!(walk_path().await, Some(expected)),
                    _ => assert_eq!(walk_path().now_or_never(), Some(Some(expected))),
                }
                scenario.sleep(Duration::from_millis(20)).await;
            }
        }
    });
}

#[test]
fn dead_reader_delays_no_change() {
    run_busy_scenarios(async |scenario, directory| {
        let Scenario { a, b, .. } = scenario;
        for _ in 0..3 {
            assert!(b.list_directory(directory).await.unwrap().len() > 100);
            scenario.sleep(Duration::from_millis(35)).await;
        }
        b.machine.kill();
        for index in 0..30 {
            let start = scenario.now();
            a.make_directory(directory, index.to_string()).await.unwrap();
            assert!(scenario.now() - start < Duration::from_millis(100));
        }
    });
}
