//! The identity of a data directory.

use serde::{Deserialize, Serialize};
use stripefold_disk::{read_upgraded_record_file, write_record_file};
use stripefold_platform::NodePlatform;
use stripefold_protocol::{ClusterId, Error, NodeId, Result};

/// Two copies, because the fragments are useless to the cluster without their node's id.
const FILE_NAMES: [&str; 2] = ["storage-identity", "storage-identity-copy"];

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Identity {
    cluster: ClusterId,
    node: NodeId,
}

#[derive(Serialize, Deserialize)]
struct IdentityVersion1 {
    cluster: u64,
    node: u64,
}

fn read_copies(platform: &NodePlatform) -> [Result<Option<Identity>>; 2] {
    let disk = &*platform.disk;
    FILE_NAMES.map(|name| read_upgraded_record_file::<IdentityVersion1, Identity>(disk, name))
}

/// Creates a new identity on an empty disk (I8). Blocks on the disk.
pub async fn load_identity(platform: &NodePlatform, cluster: ClusterId) -> Result<NodeId> {
    let identity = match read_copies(platform) {
        [Ok(Some(first)), Ok(Some(second))] if first != second => {
            return Err(Error::Corrupt(format!(
                "the files {FILE_NAMES:?} name the nodes {} and {}; delete the one that was copied \
                 from elsewhere",
                first.node, second.node
            )));
        }
        [Ok(Some(identity)), _] | [_, Ok(Some(identity))] => identity,
        [Ok(None), Ok(None)] => {
            let identity =
                Identity { cluster, node: NodeId(platform.runtime.generate_u64().max(1)) };
            write_record_file(&*platform.disk, FILE_NAMES[0], &identity).await?;
            identity
        }
        [Err(error), _] | [_, Err(error)] if error.is_environment_failure() => return Err(error),
        [Err(error), _] | [_, Err(error)] => {
            return Err(Error::Corrupt(format!(
                "cannot read the node identity ({error}); empty the data directory to join as a \
                 new node"
            )));
        }
    };
    if identity.cluster != cluster {
        return Err(Error::Invalid(format!(
            "the data directory belongs to cluster {}, but the cluster file is for {cluster}",
            identity.cluster
        )));
    }
    restore_identity(platform, cluster, identity.node).await;
    Ok(identity.node)
}

/// Writes the copies that are absent or damaged. Blocks on the disk.
pub async fn restore_identity(platform: &NodePlatform, cluster: ClusterId, node: NodeId) {
    let identity = Identity { cluster, node };
    for (name, copy) in FILE_NAMES.iter().zip(read_copies(platform)) {
        if copy != Ok(Some(identity))
            && let Err(error) = write_record_file(&*platform.disk, name, &identity).await
        {
            tracing::warn!(name, %error, "cannot write a copy of the node identity");
        }
    }
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", identity: Identity);
