//! Timeouts that an operator lowers in a rolling restart, while mounts keep running.

use stripefold_protocol::NodeKind;

use crate::*;

const SECOND: Duration = Duration::from_secs(1);

pub async fn restart_with_short_timeouts(scenario: &Scenario) {
    let cluster = &scenario.cluster;
    let settings = Settings {
        lease_term: SECOND / 2,
        session_timeout: SECOND,
        garbage_retention: SECOND,
        ..cluster.get_settings().clone()
    };
    for node in cluster.get_nodes(NodeKind::Metadata) {
        node.start_with_settings(settings.clone());
        scenario.sleep(3 * SECOND).await;
    }
    let map = cluster.get_admin().get_map();
    assert_eq!(map.policy.settings, Some(settings.get_shared()));
}

#[test]
fn a_leader_waits_for_the_lease_term_that_a_session_was_opened_with() {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let location = create_location(ROOT, "file");
        scenario.warm_name(&b.client, &location).await;
        restart_with_short_timeouts(scenario).await;
        assert_eq!(scenario.warm_name(&b.client, &location).await, None);
        cluster.get_world().get_network().isolate_machine(&b.machine);
        a.write_file(&location, b"").await.unwrap();
        assert_eq!(lookup_locally(&b.client, &location), None, "the name is cached as absent");
    });
}

#[test]
fn a_new_session_gets_the_lower_lease_term() {
    run_default_scenario(async |scenario| {
        restart_with_short_timeouts(scenario).await;
        let holder = scenario.cluster.add_mount("holder").await;
        let location = create_location(ROOT, "file");
        scenario.warm_name(&holder.client, &location).await;
        holder.machine.cut_power();
        let (result, delay) =
            scenario.measure_duration(scenario.a.write_file(&location, b"")).await;
        assert!(result.is_ok() && delay < SECOND, "{result:?} after {delay:?}");
    });
}

#[test]
fn an_unlinked_open_file_outlasts_a_lowered_garbage_retention() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (location, content) = (create_location(ROOT, "file"), [7; 50_000]);
        let inode = a.write_file(&location, &content).await.unwrap();
        scenario.warm_name(&b.client, &location).await;
        restart_with_short_timeouts(scenario).await;
        let file = b.open_for_writing(inode).await.unwrap();
        a.unlink(&location).await.unwrap();
        scenario.sleep(100 * SECOND).await;
        assert_eq!(b.read_to_end(&file).await.unwrap(), content[..]);
    });
}
