//! Reads for which the client confirms this leader's term.

use stripefold_protocol::confirmation::UnconfirmedReply;
use stripefold_protocol::{Result, ShardId};

use crate::leader::Leader;

tokio::task_local! {
    /// The shard and the term that the client of the running handler confirms.
    static CLAIMED_TERM: (ShardId, u64);
}

impl Leader {
    /// Runs `handler`, in which [`Self::confirm_leadership`] sends no message.
    pub async fn serve_unconfirmed_read<T>(
        &self,
        handler: impl Future<Output = Result<T>>,
    ) -> Result<UnconfirmedReply<T>> {
        let claim = self.group.claim_leadership().await?;
        match CLAIMED_TERM.scope((self.shard, claim.term), handler).await {
            Err(error) if error.is_transient() => Err(error),
            result => Ok(UnconfirmedReply { claim, result }),
        }
    }

    pub fn is_term_confirmed_by_client(&self) -> bool {
        CLAIMED_TERM.try_get().is_ok_and(|claim| claim == (self.shard, self.term))
    }
}
