//! Enforces the scope of restricted certificates. See docs/design/authorization.md.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::RwLock;
use ring::hmac;
use stripefold_platform::Instant;
use stripefold_protocol::access::{Access, GetCapabilityKey, Resource};
use stripefold_protocol::metadata::ApplyLog;
use stripefold_protocol::{Errno, Error, InodeId, Name, Peer, Permission, Result, Scope, encode};

use crate::ClusterClient;
use crate::capabilities::Capability;

const KEY_TIMEOUT: Duration = Duration::from_secs(2);
/// A wrong tag makes a node fetch a key of this age again, since a restored shard can have another.
const MIN_KEY_REFRESH_AGE: Duration = Duration::from_secs(10);

/// The checks that need the namespace. Only a metadata node has them.
pub trait NamespaceGuard: Send + Sync {
    /// Without a capability, `inode` has to be a directory in the subtree. With `can_wait`, a refusal
    /// waits for the new names that other shards have yet to report.
    fn check_inode(
        &self,
        scope: Scope,
        inode: InodeId,
        permission: Permission,
        has_capability: bool,
        can_wait: bool,
    ) -> BoxFuture<'_, Result<()>>;

    /// The position below which the shard has applied the operations of the epoch of `log`.
    fn get_applied_end<'a>(&'a self, log: &'a ApplyLog) -> BoxFuture<'a, Result<u64>>;

    fn check_removal(
        &self,
        scope: Scope,
        directory: InodeId,
        name: Name,
        is_move: bool,
    ) -> BoxFuture<'_, Result<()>>;

    /// Changes when a recovery can have replaced the key.
    fn get_key_generation(&self) -> u64;
}

pub struct Authorizer {
    cluster: ClusterClient,
    namespace: Option<Arc<dyn NamespaceGuard>>,
    /// With the time of the last attempt to fetch it, and its generation.
    key: RwLock<Option<(hmac::Key, Instant, u64)>>,
    key_fetch: tokio::sync::Mutex<()>,
}

/// The checks that need only the certificate.
pub(crate) fn check_scope(scope: Scope, access: &Access) -> Result<()> {
    match access {
        Access::Inode(_, permission) if !permission.is_change() => Ok(()),
        Access::StripeRead(..) | Access::TreeClone(_) => Ok(()),
        Access::Inode(..)
        | Access::Removal(..)
        | Access::Move(..)
        | Access::StripeWrite(_)
        | Access::Change => scope.check_writable(),
        Access::Superuser => scope.check_superuser(),
    }
}

/// 64 bits suffice, because each guess costs a request.
fn compute_tag(key: &hmac::Key, peer: Peer, resource: &Resource) -> u64 {
    let tag = hmac::sign(key, &encode(&(peer.certificate_id, resource)));
    u64::from_le_bytes(*tag.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
}

impl Authorizer {
    pub fn new(cluster: ClusterClient, namespace: Option<Arc<dyn NamespaceGuard>>) -> Self {
        Self { cluster, namespace, key: RwLock::default(), key_fetch: Default::default() }
    }

    pub fn generate_key() -> [u8; 32] {
        rand::random()
    }

    pub(crate) async fn check_access(
        &self,
        peer: Peer,
        access: Access,
        capability: Option<Capability>,
        can_wait: bool,
    ) -> Result<()> {
        let capability = capability.filter(|capability| {
            access.list_resources().any(|required| capability.resource.contains_resource(&required))
        });
        let has_capability = match capability {
            Some(capability) => self.verify_capability(peer, capability).await?,
            None => false,
        };
        match (access, &self.namespace) {
            (Access::Inode(inode, permission), Some(namespace)) => {
                namespace.check_inode(peer.scope, inode, permission, has_capability, can_wait).await
            }
            (Access::Removal(directory, name), Some(namespace)) => {
                namespace.check_removal(peer.scope, directory, name, false).await
            }
            (Access::Move(directory, name), Some(namespace)) => {
                namespace.check_removal(peer.scope, directory, name, true).await
            }
            (Access::StripeRead(..) | Access::StripeWrite(_) | Access::TreeClone(_), _)
                if has_capability =>
            {
                Ok(())
            }
            (access @ (Access::Superuser | Access::Change), _) => check_scope(peer.scope, &access),
            _ => Err(Errno::AccessDenied.into()),
        }
    }

    pub(crate) async fn get_applied_end(&self, log: &ApplyLog) -> Result<u64> {
        self.namespace.as_ref().ok_or(Errno::AccessDenied)?.get_applied_end(log).await
    }

    pub(crate) async fn issue_capabilities(
        &self,
        peer: Peer,
        resources: Vec<Resource>,
    ) -> Result<Vec<Capability>> {
        if resources.is_empty() {
            return Ok(Vec::new());
        }
        let key = self.get_key(Duration::MAX).await?;
        let sign = |resource| Capability { tag: compute_tag(&key, peer, &resource), resource };
        Ok(resources.into_iter().map(sign).collect())
    }

    async fn verify_capability(&self, peer: Peer, capability: Capability) -> Result<bool> {
        for max_age in [Duration::MAX, MIN_KEY_REFRESH_AGE] {
            let key = self.get_key(max_age).await?;
            if compute_tag(&key, peer, &capability.resource) == capability.tag {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails with `Busy`, so that the client repeats a mutation that has taken effect.
    async fn get_key(&self, max_age: Duration) -> Result<hmac::Key> {
        let now = self.cluster.get_runtime().now();
        let generation = self.namespace.as_ref().map_or(0, |guard| guard.get_key_generation());
        let find_key = || {
            let (key, time, key_generation) = self.key.read().clone()?;
            (now.max(time) - time < max_age && key_generation >= generation).then_some(key)
        };
        if let Some(key) = find_key() {
            return Ok(key);
        }
        let _fetch = self.key_fetch.lock().await;
        if let Some(key) = find_key() {
            return Ok(key);
        }
        self.key.write().iter_mut().for_each(|(_, time, _)| *time = now);
        let shard = InodeId::ROOT.get_shard();
        let secret = self.cluster.call_leader(shard, &GetCapabilityKey, now + KEY_TIMEOUT).await;
        let key = hmac::Key::new(hmac::HMAC_SHA256, &secret.map_err(|_| Error::Busy)?);
        *self.key.write() = Some((key.clone(), now, generation));
        Ok(key)
    }
}
