# A transfer of the leadership delayed changes of files without a lease

**Found by** `killed_metadata_node_causes_one_stall_of_at_most_350_ms`, after another change had shifted its schedule. It failed on 5 of 40 seed offsets,
with a second stall of 112 to 121 ms. On the others, the longest later create took 22 to 28 ms.

**Cause.** A new leader did not know the [file leases](../file-leases.md) of its predecessor, and delayed each change of an existing file for 100 ms.
When the leaders were balanced again, that hit a file that was created before the transfer and closed after it.

**Fix.** The new leader asks the other replicas for the leases of the previous term. The node that has led it stops granting and returns the files,
unless it still lacks those of its own predecessor. Only those files then wait. Without an answer, as after a crash, all do as before.

| Rejected | Why |
|---|---|
| The old leader stops granting before a planned transfer, and logs that | It needs a record, and readers would have no leases for the seconds before each transfer |
| No leases of files that were never written | It helps only the first `close`, and marker files would lose their leases |

**Cost.** One request per other replica and election.

**Tests.** That test, and `transfer_of_the_leadership_delays_only_the_changes_of_leased_files`.
