//! Policies of directories, which the leader of the directory's shard enforces.

use std::mem::discriminant;
use std::sync::Arc;

use stripefold_platform::Backoff;
use stripefold_protocol::metadata::{
    ChangePolicy, ExpiryReport, GetPolicy, Operation, OwnershipChange, Policy, PolicyRule,
    PolicyStatus, RunPolicy, Versioned,
};
use stripefold_protocol::{DirectoryFlag, Error, Inode, InodeId, Request, Result, UserCredentials};

use super::Trees;
use crate::client::attributes::take_changed_inode;

impl Trees<'_> {
    async fn query_policy<T>(
        self,
        directory: InodeId,
        request: &(impl Request<Response = Versioned<T>> + Clone),
    ) -> Result<Versioned<T>> {
        self.client.drain_inode_log(directory).await?;
        self.client.0.metadata.sessions.query_shard(directory.get_shard(), request).await
    }

    pub async fn get_policy(self, directory: InodeId) -> Result<Option<PolicyStatus>> {
        Ok(self.query_policy(directory, &GetPolicy { directory }).await?.value)
    }

    /// The policy of `directory` with `rules` in place of those of the same kinds.
    pub async fn merge_policy(
        self,
        directory: InodeId,
        setter: &UserCredentials,
        rules: &[PolicyRule],
    ) -> Result<Versioned<Policy>> {
        let Versioned { index, value } =
            self.query_policy(directory, &GetPolicy { directory }).await?;
        if let Some(PolicyStatus { policy, .. }) = value.as_ref().filter(|_| !rules.is_empty()) {
            // The shard refuses such a change with a better reason.
            let can_replace = policy.check_replaceable(setter).is_ok();
            let is_named = |rule| rules.iter().any(|named| discriminant(named) == rule);
            policy.check_setter_change(setter.uid, |rule| {
                can_replace && !is_named(discriminant(rule))
            })?;
        }
        let previous_rules = value.map(|status| status.policy.rules).unwrap_or_default();
        let mut policy = Policy { setter: setter.clone(), rules: previous_rules };
        rules.iter().for_each(|rule| policy.insert_rule(*rule));
        Ok(Versioned { index, value: policy })
    }

    /// Stores the result of [`Self::merge_policy`] and returns it. Empty `rules` remove the policy.
    pub async fn change_policy(
        self,
        directory: InodeId,
        setter: &UserCredentials,
        rules: &[PolicyRule],
    ) -> Result<Policy> {
        let (deadline, mut backoff) =
            (self.client.0.metadata.context.create_deadline(), Backoff::FOREGROUND);
        loop {
            let Versioned { index: read_index, value: mut policy } =
                self.merge_policy(directory, setter, rules).await?;
            policy.rules.retain(|_| !rules.is_empty());
            let request = ChangePolicy { directory, policy, read_index };
            match self.query_policy(directory, &request).await {
                Err(Error::Conflict) if self.client.get_runtime().now() < deadline => {
                    backoff.wait(self.client.get_runtime()).await
                }
                result => return result.map(|_| request.policy),
            }
        }
    }

    /// Makes the new clone `root` an automatic tree if its parent has that policy, and returns its state.
    pub(super) async fn apply_ownership_policy(self, root: Arc<Inode>) -> Arc<Inode> {
        let metadata = &self.client.0.metadata;
        let make_automatic = async {
            (!root.has_flag(DirectoryFlag::AutomaticTree)).then_some(())?;
            let parent = metadata.get_parent_inode(root.parent).await.ok()?;
            (parent.has_flag(DirectoryFlag::OwnsChildren) && !root.is_read_only).then_some(())?;
            let change = OwnershipChange::MakeAutomatic;
            let operation = Operation::ChangeOwnership { directory: root.id, change };
            let effects = metadata.mutations.mutate(root.id.get_shard(), operation).await.ok()?;
            take_changed_inode(effects, root.id).ok()
        };
        // The clone exists, and after a failure its changes are only slower.
        make_automatic.await.unwrap_or(root)
    }

    /// Runs one pass, or counts what `dry_run` would remove. A failover restarts the pass and its report.
    pub async fn run_policy(
        self,
        directory: InodeId,
        dry_run: Option<Policy>,
        report_progress: impl Fn(&ExpiryReport),
    ) -> Result<ExpiryReport> {
        let request =
            RunPolicy { directory, id: self.client.get_runtime().generate_u64(), dry_run };
        loop {
            match self.query_policy(directory, &request).await?.value {
                (report, true) => return Ok(report),
                (report, false) => report_progress(&report),
            }
        }
    }
}
