# A test of evictions raced with its own setup

`directory_sync_reports_a_create_that_was_lost_earlier` failed after an unrelated change of timing, and with 3 of 25 seed offsets. In each
failure the create had waited for its commit and another mount saw the file, so nothing was lost and the sync was right to succeed.

The test now waits after taking the ownership, and requires the create to return without a message. Its expected error is the same.
