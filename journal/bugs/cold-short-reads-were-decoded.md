# Many new clients decoded their first short reads

**Found by** a model, in [simulations of hot stripes](../storage-overload.md#short-reads-by-2000-mounts).

**Symptom.** 512 new clients that read one stripe of 256 KiB made the nodes send 7.5 to 10 times its bytes. On a slow link a node was marked as down.

**Cause.** A client without latency samples suspects a node that is silent for 40 ms. Behind a queue it suspected most holders at once, and asked all others.
Only long requests had a guard against that.

**Fix.** A short request suspects no node while nodes in over three failure domains leave their probes unanswered. It counts probes and not requests, because slow disks delay only requests.
The nodes now send 1.03 times the bytes. A client with a single read behind such a queue still decodes it.

**Tests.** `first_short_reads_of_many_clients_behind_a_long_queue_are_not_amplified` and `first_short_reads_of_many_clients_on_slow_links_are_not_amplified`.
