//! A revoked certificate gets no answer and is sent no request.

use std::slice::from_ref;
use std::time::Duration;

use stripefold_protocol::controller::Administer;
use stripefold_protocol::storage::ProbeStorage;
use stripefold_protocol::{InodeId, NodeKind, Role};
use stripefold_rpc::RpcClient;
use stripefold_sim::{ClusterOptions, SimulatedCluster};
use stripefold_sim_platform::Simulation;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_storage_node_without_a_map_does_not_answer_a_revoked_client() {
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let client = cluster.add_machine("client");
        let revocation = Administer::RevokeCertificate(client.get_certificate_id());
        cluster.administer(revocation).await.unwrap();
        let node = &cluster.get_nodes(NodeKind::Storage)[0];
        for metadata_node in cluster.get_nodes(NodeKind::Metadata) {
            let network = world.get_network();
            network.partition_machines(from_ref(&node.machine), &[metadata_node.machine]);
        }
        node.start();
        world.sleep(SECOND).await;

        let platform = client.start(Role::Client);
        let cluster_id = cluster.get_admin().get_config().cluster_id;
        let rpc = RpcClient::new(platform.runtime, platform.network, cluster_id);
        let address = "storage-0:7000".into();
        assert!(rpc.call(&address, &ProbeStorage, SECOND).await.is_err());
        world.get_network().heal_partitions();
        let error = rpc.call(&address, &ProbeStorage, 5 * SECOND).await.unwrap_err();
        assert!(error.to_string().contains("is revoked"), "{error}");
    });
}

#[test]
fn a_revoked_metadata_node_receives_no_log_entries() {
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let mount = cluster.add_mount("a").await;
        let machine = &cluster.get_nodes(NodeKind::Metadata)[2].machine;
        let revocation = Administer::RevokeCertificate(machine.get_certificate_id());
        cluster.administer(revocation).await.unwrap();
        world.sleep(10 * SECOND).await;

        let sync_count = machine.get_disk().get_sync_count();
        for index in 0..20 {
            mount.make_directory(InodeId::ROOT, &format!("directory-{index}")).await.unwrap();
        }
        assert_eq!(machine.get_disk().get_sync_count(), sync_count);
    });
}
