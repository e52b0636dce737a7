# A cached read returns zeros while another mount truncates and appends

**Open.** Found by a model in a load test of another fix: 2 to 6 of about 11,000 reads in each of six runs on a busy machine.

**Symptom.** One mount appends single bytes and truncates the file to 100 bytes every 5 ms. Another only opens, reads and calls
`stat`. A read there returns zeros for one or two of the appended bytes.

**Likely cause**, not traced. The kernel takes a smaller size from a GETATTR reply at once, but zeroes the rest of the last page
only when it gets that page's lock. By then a READ can have loaded later appends, and a notification raised the size over them.

**No fix was tried.** A notification could wait for the threads of such replies, as it does for a helper's SETATTR.

**Test.** `known_issue_sometimes_read_during_remote_truncations_and_appends_returns_no_zeros` showed it in 4 of 20 runs.
