//! Grants the leases that no other client contends for.

use std::sync::Arc;

use stripefold_protocol::metadata::{AcquireLeases, Grant, LeaseKey};
use stripefold_protocol::{Error, FileKind, Result};
use stripefold_shard::{Command, Reply};

use crate::leader::Leader;

impl Leader {
    pub async fn grant_leases(
        self: &Arc<Self>,
        request: AcquireLeases,
    ) -> Result<Vec<Option<Grant>>> {
        let AcquireLeases { session, cache, keys: requested_keys, urgent_keys } = request;
        let written = requested_keys.iter().filter(|key| key.is_write_lease());
        self.materialize_for_write_leases(written.map(|key| key.get_directory()).collect()).await;
        let mut is_eligible: Vec<bool> = {
            let (contention, now) = (self.leases.contention.lock(), self.runtime.now());
            let is_eligible = |key: &LeaseKey| {
                contention.should_grant(now, *key, cache, urgent_keys.contains(key))
            };
            requested_keys.iter().map(is_eligible).collect()
        };
        for (key, is_eligible) in requested_keys.iter().zip(&mut is_eligible) {
            let LeaseKey::Contents(id) = *key else { continue };
            match (*is_eligible, urgent_keys.contains(key)) {
                // A client with mapped pages needs the lease of a contended file most.
                (false, true) => {
                    *is_eligible = match self.read(|reader| reader.read_inode(id)) {
                        Err(Error::LazyInode(_)) => false,
                        inode => inode?.is_some_and(|inode| inode.kind == FileKind::Regular),
                    };
                }
                (true, false) if self.read(|reader| reader.is_empty_directory(id))? => {
                    *is_eligible =
                        self.leases.bursts.lock().admit_request(self.runtime.now(), id, cache);
                }
                _ => {}
            }
        }
        let keys: Vec<_> = requested_keys
            .iter()
            .zip(&is_eligible)
            .filter_map(|(key, is_eligible)| is_eligible.then_some(*key))
            .collect();
        let mut grants = Vec::new().into_iter();
        if !keys.is_empty()
            && let Reply::Grants(granted) =
                self.propose(Command::GrantLeases { session: session.id, cache, keys }).await?.reply
        {
            grants = granted.into_iter();
        }
        let mut grants: Vec<_> = is_eligible
            .into_iter()
            .map(|is_eligible| if is_eligible { grants.next()? } else { None })
            .collect();
        self.complete_write_grants(&requested_keys, &mut grants, cache).await?;
        Ok(grants)
    }
}
