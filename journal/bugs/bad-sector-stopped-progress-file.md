# A bad sector stopped a storage node's record of metadata commits

Seen in a log by an independent test that recorded clients' requests, run by a model. Overwriting part of a page reads it first, so every
retry failed. After a disk error, the progress file, the disk probe and the temporary copy of any record file are now removed and created again.

Test: `progress_file_with_a_bad_sector_is_replaced`.
