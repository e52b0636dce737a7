# Two seeds with wrong reads (open)

**Found by** a search of 3,500 seeds on commit `e337cb3`, where `scripts/simulate --seed SEED` repeats each. Neither was tried on real
processes, and no fix was attempted.

| Seed | Log | Guess |
|---|---|---|
| 466 | A thread stores up to offset 22,321, truncates to 22,304, stores below that, and extends the file by 12 bytes. A read of those finds a nonzero byte. Another thread's read is pending throughout | A READ that began before the truncation fills the last page after it |
| 2636 | A mount writes a record under a lock, and pauses for 9 s. Another takes the lock and writes there. 18 ms after the pause, a read of the first finds no whole record | The read began under the lock, and combines the unsaved record with the other mount's before the fence begins |

**Test.** `known_issue_sometimes_locked_read_after_an_expired_session_has_whole_records` runs seed 2636. Seed 466 is not in CI: it took 87 s even with full optimization.
