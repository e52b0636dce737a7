# A copied disk of the simulator lost a file

**Found by** the [generated recovery states](../recovery-advice.md#generated-states), at seeds 2000057 and 2000209. It is a bug of the simulator only.

**Symptom.** A storage node that had moved to a new machine found a log segment truncated. With three further nodes lost, a file was unreadable, or the
health [stayed `unavailable`](accepted-loss-never-ended-with-a-bad-sector.md).

**Cause.** A file's id is the disk's number of operations, and the new machine's disk started at 0. So a new file could get the id of a copied one.

**Fix.** A snapshot carries that number.

**Test.** `new_file_on_a_copied_disk_replaces_no_other_file`.
