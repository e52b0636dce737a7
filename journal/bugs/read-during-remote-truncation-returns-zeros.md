# A cached read returns zeros while another mount truncates and appends

Found by a model in a load test of another fix: 2 to 6 of about 11,000 reads in each of six runs on a busy machine.

**Symptom.** One mount appends single bytes and truncates the file to 100 bytes every 5 ms. Another only opens, reads and calls
`stat`. A read there returns zeros for one or two of the appended bytes.

**Likely cause**, not traced. The kernel takes a smaller size from a GETATTR reply at once, but zeroes the rest of the last page
only when it gets that page's lock. By then a READ can have loaded later appends, and a notification raised the size over them.

| Attempt, beside the unchanged code at a load average above 100 | Reads with zeros |
|---|---|
| None | 2 of 23,353 |
| The kernel ignores a reply whose size exceeds the start of the padding | 1 of 13,825 |
| A notification waits until each thread that got a smaller size has run, and waits for no page in `/proc` | 0 of 21,754 |

The second attempt stayed out: these numbers do not show an effect, and it adds a wait to each growth after a truncation. The kernel model
did not show the bug in 16 seeds. It never preempts a thread between setting the size and zeroing the page.

**Test.** `read_during_remote_truncations_and_appends_returns_no_zeros` showed it in 4 of 20 runs.

**Later.** Since [the write-back rule](../write-back-rule.md), the size of an open file changes only under the inode lock, and that test passes. The cause was never traced, so the bug remains suspected.
