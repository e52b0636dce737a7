# Truncated segments counted as redundancy

Found by an independent test of the servers, run by a model. A node started with emptied sealed segments, the health was `ok`, and two
more failures made 24 of 40 files unreadable. The start and the periodic check looked only for the files' names.

Both now compare each segment's length with the index, and treat a short file like a missing one. Cost: one `open` and `fstat` per
segment and minute.

Test: `truncated_segment_is_rebuilt`.
