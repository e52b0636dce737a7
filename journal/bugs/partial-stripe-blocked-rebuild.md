# The partial stripe of a failed write blocked a rebuild

Found by an independent test of the servers, run by a model. A write failed after fewer than k fragments, and its mount stayed idle. The shard calls such a stripe pending until the
mount advances its watermark, and a later rebuild waited for that, because it could neither decode nor discard the stripe.

Making the mount advance its watermark would not help with a dead mount, an older one or a long import, so the rebuild no longer asks for that. A listing misses at most m slots, so a stripe with all its
fragments appears in k of them. A pending stripe that appears in fewer either has an older epoch, and the listing's fence has failed its write for good, or has the current epoch and is written to the new
holder directly. The rebuild skips it. A slot that keeps failing is listed again at every eighth attempt, since a stripe with exactly k fragments can lose one later.

Test: `partial_stripe_of_an_open_session_does_not_block_a_rebuild`.
