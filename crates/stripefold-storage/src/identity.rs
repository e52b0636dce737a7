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

/// Creates a new identity on an empty disk (I8). Blocks on the disk.
pub async fn load_identity(platform: &NodePlatform, cluster: ClusterId) -> Result<NodeId> {
    let copies = FILE_NAMES
        .map(|name| read_upgraded_record_file::<IdentityVersion1, Identity>(&*platform.disk, name));
    let identity = match &copies {
        [Ok(Some(identity)), _] | [_, Ok(Some(identity))] => *identity,
        [Ok(None), Ok(None)] => {
            Identity { cluster, node: NodeId(platform.runtime.generate_u64().max(1)) }
        }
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
    for (name, copy) in FILE_NAMES.iter().zip(copies) {
        if copy != Ok(Some(identity)) {
            write_record_file(&*platform.disk, name, &identity).await?;
        }
    }
    Ok(identity.node)
}
