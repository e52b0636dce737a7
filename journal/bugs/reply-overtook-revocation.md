# A mount saw half of another mount's rename, and lost an update under a lock file

**Found by** an independent test of the mount, run by a model. One mount renamed `data.lock` over `data`. Before that returned, a
second one created `data.lock` with `O_EXCL` and still read the old `data`. With one broken link, two `git update-ref` with the same
old value both succeeded in 4 of 18 runs. The loser of a rename got `ENOTEMPTY` and then missed the target in 4 of 72 races, and in 1 of
288 without a fault. 0.3.0 has the bug too.

**Cause.** A change waited only for the revocations of other caches, and a refusal or a lookup of an absent name for none. So a reply
could overtake the revocation of an earlier commit, and the mount combined it with older cached names.

**Fix.** A shard delays its reply to a change or a step, even a refused one, until the caller has dropped each read lease that was
revoked so far. The cursor of its next `PollRevocations` proves that, as do an acknowledgement and the end of its term. An
acknowledgement alone can wait for the kernel's pages, and so for such a reply. No message has changed.

A test of that fix still lost 4 of 144 updates in an owned tree, whose create was logged and so had no reply. The grant of a write lease now waits
too, and is taken back after 250 ms.

**Failed attempts.** Both let lookups, listings and reads of inodes wait too, which made the first two known-issue tests below pass.

1. A mount delays a revocation by up to 100 ms to get the directory lock, which a waiting lookup holds. A call in
   `healthy_mounts_wait_for_no_timeout_and_answer_from_the_kernel` took 556 ms.
2. The mount stopped that delay once a request had been pending for 20 ms. A late reply then stayed unconfirmed, and a call in
   `hidden_callers_wait_for_no_timeout` took two lease terms.

A change has no such cycle, because it holds the lock exclusively, which confirms the earlier replies.

**Cost.** A mount with a pending revocation gets no early reply from that shard, and its changes there wait for its next poll. After a
link has broken, they can take up to `lease_term`, once. Not measured.

**What remains.** Each case ends before the other mount's rename returns.

- A lookup or a listing can miss the source, and the next call still find the previous state of the target
  (since fixed, `target_is_visible_after_*`). The finder saw that in 1 of 600 rounds without a fault.
- Between shards, a mount can find the target and then still the cached source
  (since fixed, `source_is_absent_once_the_target_is_visible_in_another_shard`). The source's shard would have to wait for its revocations
  before the first remote step, with the name locked. [It does now](../names-and-owners.md).
- By reading: after a change with an unknown outcome, a lease that the mount acquires again can belong to no cache id. A step from
  another shard does not wait for its revocation.

**Tests.** `late_revocations::target_is_visible_after_*`. The finder's scripts lost 0 of 108 updates and 0 of 18 Git updates, and
missed 0 of 144 targets.
`target_is_visible_after_a_logged_create_of_the_source` also passes without the wait of the grant, so no test shows that part.

**Later.** [names-and-owners.md](../names-and-owners.md) has the rule for the remaining cases.
