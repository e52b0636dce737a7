# `--expire-unused` missed most kinds of reads

**Found by** an independent test by a model. A pass removed files that were read through a descriptor from before their last write, by the gateway's copies, `?follow` and
status 304, on read-only mounts, or in a clone within the last 10 minutes.

**Cause.** Each reader had to call `record_access` itself, which only changed the atime, and only at an open.

**Fix.** `Client::open` records a use for each reader, and so do the release of a long-lived handle and the end of a pin. A pass collects the
pending accesses of all sessions. The reads of a mount's last seconds before its death are still lost. See [the design decision](../expiry.md#evidence-of-use).

**Test.** `read_that_keeps_the_atime_counts_as_a_use`, `file_is_in_use_until_its_reader_closes_it_or_dies`, `first_read_of_a_clone_counts_as_a_use_at_once`.
