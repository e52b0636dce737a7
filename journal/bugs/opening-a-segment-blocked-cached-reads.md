# Opening a segment blocked cached reads

Found by a model that read the storage node. A segment's file was opened under the lock that reads from the page cache take on the
network threads. The check of the segments' lengths opens every file once per minute, and so does a read of a cold segment. A slow or
hung disk then stopped those threads. It was not shown on real processes.

The lock only had to exclude a removal, after which opening creates the file again. A separate lock now does that.

Test: `opening_a_segment_blocks_no_cached_read`.
