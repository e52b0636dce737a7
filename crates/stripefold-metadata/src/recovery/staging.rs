//! Makes the changes of a repair atomic, because a repair of a partly repaired state would count
//! some records twice. They are first stored beside the keys of their shards, like a redo log.

use bytes::Bytes;
use stripefold_protocol::{Result, decode, encode};
use stripefold_shard::repair::STAGING_PREFIX;

use super::rewriter::Rewriter;
use super::run_for_shards;

/// Exists in shard 0 while the staged changes of all shards are complete.
const COMMIT_KEY: Bytes = Bytes::from_static(STAGING_PREFIX);

/// Returns the change that stages this one.
pub fn stage_change(key: &[u8], value: Option<Bytes>) -> (Bytes, Option<Bytes>) {
    ([STAGING_PREFIX, key].concat().into(), Some(encode(&value).into()))
}

pub async fn commit_staged_changes(rewriters: &mut [Rewriter]) -> Result<()> {
    rewriters[0].write_keys([Ok((COMMIT_KEY, Some(Bytes::new())))].into_iter()).await?;
    resolve_staged_changes(rewriters, true).await
}

/// Applies them if they are committed, and otherwise discards them. Unless the shards still have the
/// rewrite that staged them, a program that does not know them has ended it, and they are outdated.
pub async fn resolve_staged_changes(
    rewriters: &mut [Rewriter],
    is_same_rewrite: bool,
) -> Result<()> {
    let page = rewriters[0].read_page(COMMIT_KEY).await?;
    let has_commit = page.pairs.first().is_some_and(|(key, _)| *key == COMMIT_KEY);
    if has_commit && is_same_rewrite {
        run_for_shards(rewriters.iter_mut().map(|rewriter| drain_changes(rewriter, true))).await?;
    }
    rewriters[0].write_keys(has_commit.then_some(Ok((COMMIT_KEY, None))).into_iter()).await?;
    run_for_shards(rewriters.iter_mut().map(|rewriter| drain_changes(rewriter, false)))
        .await
        .map(drop)
}

/// A staged change is deleted only after it was applied.
async fn drain_changes(rewriter: &mut Rewriter, should_apply: bool) -> Result<()> {
    let mut next_key = Some(Bytes::from([STAGING_PREFIX, &[0]].concat()));
    while let Some(start) = next_key.filter(|key| key.starts_with(STAGING_PREFIX)) {
        let (page, mut changes) = (rewriter.read_page(start).await?, Vec::new());
        for (key, value) in
            page.pairs.into_iter().filter(|(key, _)| key.starts_with(STAGING_PREFIX))
        {
            if should_apply {
                changes.push((key.slice(STAGING_PREFIX.len()..), decode(&value)?));
            }
            changes.push((key, None));
        }
        rewriter.write_keys(changes.into_iter().map(Ok)).await?;
        next_key = page.next_key;
    }
    Ok(())
}
