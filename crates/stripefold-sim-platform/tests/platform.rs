//! The simulated platform behaves like the real one, and its faults have their documented effects.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use stripefold_platform::{Backoff, Connection, Worker};
use stripefold_protocol::{Error, Role};
use stripefold_sim_platform::{CrashKind, Machine, Simulation, World};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const SECOND: Duration = Duration::from_secs(1);

/// Returns a client machine, a machine with an echo server, and the client's connection to it.
async fn connect_to_echo_server(world: &World) -> (Machine, Machine, Connection) {
    let (client, server) = (world.add_machine("client"), world.add_machine("server"));
    let platform = server.start(Role::Node);
    let mut listener = platform.network.listen("server:1").await.unwrap();
    platform.runtime.spawn(async move {
        let mut connection = listener.accept().await.unwrap().handshake.await.unwrap();
        assert_eq!(connection.peer.role, Role::Client);
        let _ = tokio::io::copy(&mut connection.reader, &mut connection.writer).await;
    });
    let connection = client.start(Role::Client).network.connect("server:1").await.unwrap();
    (client, server, connection)
}

async fn read_byte(world: &World, connection: &mut Connection) -> Result<u8, ErrorKind> {
    let result = world.get_runtime().run_with_timeout(SECOND, connection.reader.read_u8()).await;
    result.map_err(|_| ErrorKind::TimedOut)?.map_err(|error| error.kind())
}

#[test]
fn seed_determines_the_order_of_watch_receivers() {
    let record_order = |seed| {
        Simulation::new(seed).run(|world| async move {
            let sender = tokio::sync::watch::Sender::new(0);
            let order = Arc::new(parking_lot::Mutex::new(Vec::new()));
            for index in 0..20 {
                let (mut receiver, order) = (sender.subscribe(), order.clone());
                world.get_runtime().spawn(async move {
                    receiver.changed().await.unwrap();
                    order.lock().push(index);
                });
            }
            world.sleep(SECOND).await;
            sender.send(1).unwrap();
            world.sleep(SECOND).await;
            order.lock().clone()
        })
    };
    assert_eq!(record_order(1), record_order(1));
    assert_ne!(record_order(1), record_order(2));
}

#[test]
fn panic_in_a_task_that_is_never_awaited_fails_the_run() {
    let result = Simulation::new(1).try_run(|world| async move {
        let _task = world.get_runtime().spawn_scoped(async { panic!("expected panic") });
        world.sleep(SECOND).await;
    });
    assert!(result.unwrap_err().contains("expected panic"));
    let result = Simulation::new(1).try_run(|_| std::future::pending::<()>());
    assert!(result.unwrap_err().contains("deadlock"));
}

#[test]
fn paused_process_does_not_run_and_its_tasks_end_with_the_simulation() {
    let tick_count = Arc::new(AtomicU64::new(0));
    let ticks = tick_count.clone();
    Simulation::new(1).run(|world| async move {
        let machine = world.add_machine("a");
        machine.set_clock_drift(100_000);
        let (runtime, task_ticks) = (machine.start(Role::Node).runtime, ticks.clone());
        drop(machine.spawn(async move {
            loop {
                runtime.sleep(SECOND).await;
                task_ticks.fetch_add(1, Relaxed);
            }
        }));
        world.sleep(SECOND * 201 / 2).await;
        assert_eq!(ticks.load(Relaxed), 110);
        machine.pause();
        world.sleep(SECOND * 100).await;
        assert_eq!(ticks.load(Relaxed), 110);
        machine.resume();
        world.sleep(SECOND / 2).await;
        assert_eq!(ticks.load(Relaxed), 111);
    });
    assert_eq!(Arc::strong_count(&tick_count), 1);
}

#[test]
fn stream_keeps_order_under_backpressure_and_stalls() {
    Simulation::new(1).run(|world| async move {
        world.get_network().set_stalls(0.1, SECOND);
        let (_, _, mut connection) = connect_to_echo_server(&world).await;
        let sent: Vec<u8> = (0..9_000_000u32).map(|index| (index % 251) as u8).collect();
        let mut received = vec![0; sent.len()];
        let writer = connection.writer.write_all(&sent);
        futures::try_join!(writer, connection.reader.read_exact(&mut received)).unwrap();
        assert!(received == sent);
    });
}

#[test]
fn partition_delays_bytes_and_kill_resets_the_connection() {
    Simulation::new(1).run(|world| async move {
        let (client, server, mut connection) = connect_to_echo_server(&world).await;
        world.get_network().block_link(&server, &client);
        connection.writer.write_u8(7).await.unwrap();
        assert_eq!(read_byte(&world, &mut connection).await, Err(ErrorKind::TimedOut));
        world.get_network().heal_partitions();
        assert_eq!(read_byte(&world, &mut connection).await, Ok(7));
        server.kill();
        assert_eq!(read_byte(&world, &mut connection).await, Err(ErrorKind::ConnectionReset));
    });
}

#[test]
fn power_loss_is_silent_until_the_machine_restarts() {
    Simulation::new(1).run(|world| async move {
        let (_, server, mut connection) = connect_to_echo_server(&world).await;
        server.cut_power();
        connection.writer.write_u8(7).await.unwrap();
        assert_eq!(read_byte(&world, &mut connection).await, Err(ErrorKind::TimedOut));
        server.start(Role::Node);
        assert_eq!(read_byte(&world, &mut connection).await, Err(ErrorKind::ConnectionReset));
    });
}

#[test]
fn power_loss_keeps_synced_data_and_loses_tears_or_reorders_the_rest() {
    let run_seed = |seed| {
        Simulation::new(seed).run(|world| async move {
            let machine = world.add_machine("a");
            let disk = machine.start(Role::Node).disk;
            let (file, store) = (disk.open_file("log").unwrap(), disk.open_store("s").unwrap());
            let put_key = |key: u8| store.write(vec![(vec![key].into(), Some(Bytes::new()))]);
            file.allocate(1 << 30).unwrap();
            file.write_at(0, &[vec![1; 512].into()]).unwrap();
            put_key(0).unwrap();
            futures::try_join!(file.sync(), store.sync(), disk.sync_directory()).unwrap();
            file.write_at(512, &[vec![2; 1024].into()]).unwrap();
            put_key(1).and(put_key(2)).unwrap();
            disk.open_file("unsynced").unwrap();
            machine.get_disk().crash_after_operations(1, CrashKind::PowerLoss);
            assert!(file.sync().await.is_err() && !machine.is_running());

            let disk = machine.start(Role::Node).disk;
            let bytes = disk.open_file("log").unwrap().read_at(0, 1536).unwrap();
            let store = disk.open_store("s").unwrap();
            let keys = [0, 1, 2].map(|key| store.get(&[key]).unwrap().is_some());
            ([bytes[0], bytes[512], bytes[1024]], keys, disk.list_files().unwrap().len())
        })
    };
    let outcomes: Vec<_> = (0..200).map(run_seed).collect();
    let sectors: BTreeSet<_> = outcomes.iter().map(|outcome| outcome.0).collect();
    assert_eq!(sectors, [[1, 0, 0], [1, 0, 2], [1, 2, 0], [1, 2, 2]].into());
    let keys: BTreeSet<_> = outcomes.iter().map(|outcome| outcome.1).collect();
    assert_eq!(keys, [[true, false, false], [true, true, false], [true; 3]].into());
    assert_eq!(outcomes.iter().map(|outcome| outcome.2).collect::<BTreeSet<_>>(), [1, 2].into());
}

#[test]
fn disk_fills_up_flips_bits_and_rolls_back() {
    Simulation::new(1).run(|world| async move {
        let machine = world.add_machine("a");
        let control = machine.get_disk();
        control.set_capacity(100);
        let file = machine.start(Role::Node).disk.open_file("log").unwrap();
        let mut kinds = [101; 2].map(|length| file.allocate(length).unwrap_err().kind());
        kinds.sort();
        assert_eq!(kinds, [ErrorKind::StorageFull, ErrorKind::QuotaExceeded]);
        file.write_at(0, &[vec![0xff; 100].into()]).unwrap();
        let snapshot = control.create_snapshot();
        let count_zeros = |bytes: Bytes| bytes.iter().map(|byte| byte.count_zeros()).sum::<u32>();
        control.flip_random_bit(|_| true).unwrap();
        assert_eq!(count_zeros(file.read_at(0, 100).unwrap()), 1);
        machine.kill();
        control.restore_snapshot(&snapshot);
        let file = machine.start(Role::Node).disk.open_file("log").unwrap();
        assert_eq!(count_zeros(file.read_at(0, 100).unwrap()), 0);
        control.fail_next_sync();
        assert!(file.sync().await.is_err());
    });
}

#[test]
fn new_file_on_a_copied_disk_replaces_no_other_file() {
    Simulation::new(1).run(|world| async move {
        let [source, target] = ["source", "target"].map(|name| world.add_machine(name));
        source
            .start(Role::Node)
            .disk
            .open_file("old")
            .unwrap()
            .write_at(0, &["kept".into()])
            .unwrap();
        target.get_disk().restore_snapshot(&source.get_disk().create_snapshot());
        let disk = target.start(Role::Node).disk;
        disk.open_file("new").unwrap();
        assert_eq!(disk.open_file("old").unwrap().read_at(0, 4).unwrap(), b"kept"[..]);
    });
}

#[test]
fn worker_backs_off_after_each_failure_and_starts_over_after_a_success() {
    Simulation::new(1).run(|world| async move {
        let runtime = world.get_runtime();
        let backoff = Backoff::new(4 * SECOND, 16 * SECOND);
        let mut worker = Worker::new(runtime, "test").with_backoff(backoff);
        for _ in 0..2 {
            let mut times = Vec::new();
            let attempt = || {
                times.push(runtime.now());
                std::future::ready(if times.len() < 5 { Err(Error::Busy) } else { Ok(7) })
            };
            assert_eq!(worker.retry_until_success(attempt).await, 7);
            for (pair, seconds) in times.windows(2).zip([4, 8, 16, 16]) {
                let expected = seconds / 2 * SECOND..(seconds + 1) * SECOND;
                assert!(expected.contains(&(pair[1] - pair[0])), "{times:?}");
            }
        }
    });
}
