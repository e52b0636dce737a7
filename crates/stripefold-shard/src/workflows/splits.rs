//! Starts the splits that a command has made due.

use stripefold_protocol::metadata::LeaseKey;
use stripefold_protocol::{CacheId, Result};

use crate::applier::Applier;
use crate::namespace::leases::read_leases;
use crate::namespace::splits;
use crate::workflows::{Workflow, transactions};

/// Runs after the command, so that the command's reply does not wait for the split.
pub(crate) fn start_splits(applier: &mut Applier) -> Result<()> {
    while let Some(directory) = applier.split_directories.pop_first() {
        applier.cache = CacheId::default();
        applier.lease_keys.clear();
        read_leases::revoke_lease(applier, LeaseKey::Contents(directory));
        read_leases::revoke_subdirectory_leases(applier, directory, None);
        splits::revoke_partition_list(applier, directory);
        let shard_count = applier.state.header.configuration.shard_count;
        let is_counted = !applier.is_format_1;
        transactions::start_transaction(
            applier,
            None,
            Workflow::Split { directory, shard_count, is_counted },
        )?;
    }
    Ok(())
}
