# Long reads of a metadata node had no bound

**Found by** a model that read the code. Scans and usage pages could fill the pool of 64 threads that also writes the
Raft logs (I9).

**Cause.** Each such read became a job in the pool at once, and stayed queued after its request had ended.

**Fix.** At most 16 run per node. The others wait in their requests, and end with them.

**Test.** `abandoned_reads_occupy_at_most_one_thread_per_permit`.
