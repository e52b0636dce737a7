//! Reports a partition's times, and which caches are changing it.

use std::sync::Arc;

use stripefold_protocol::Result;
use stripefold_protocol::metadata::{GetPartitionReport, PartitionReport, Versioned};

use crate::leader::Leader;

impl Leader {
    pub async fn report_partition(
        self: Arc<Self>,
        GetPartitionReport { directory, cache, .. }: GetPartitionReport,
    ) -> Result<Versioned<PartitionReport>> {
        let leader = self.clone();
        self.query(move |reader| {
            leader.check_no_logged_times(reader, directory, cache)?;
            let recent_writers = leader.leases.list_recent_writers(leader.runtime.now(), directory);
            let is_home = directory.get_shard() == leader.shard;
            Ok(PartitionReport {
                inode: if is_home { reader.read_inode(directory)? } else { None },
                attributes: reader.read_partition_attributes(directory)?,
                recent_writers,
            })
        })
        .await
    }
}
