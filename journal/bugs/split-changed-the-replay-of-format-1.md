# A faster split changed the replay of format 1

**Found by** the test suite, before any release.

**Symptom.** The replay of a log of 0.1.0 ended with other revocations than that release had stored.

**Cause.** Such a log holds commands, and a split no longer revoked the lease of its directory's attributes.

**Fix.** A command of format 1 still does.

**Test.** `replay_of_a_log_of_format_1_reaches_the_converted_store`.
