# What proves that an unlinked file is open nowhere

0.2.0 purged an inode 60 s after its unlink, and a client pinned a file after 30 to 37.5 s. A pause of 27 s, of the mount
or of two metadata nodes, therefore lost fsynced temporary files while the session and its locks survived. The simulator
missed it, because it permitted `ESTALE` after any client fault.

| Option | Verdict |
|---|---|
| A larger margin | A failover or a paused leader extends sessions without limit, so no margin is enough |
| Pin at each open | Two log entries per open of a cached file |
| Pin when the client sees the unlink | It sees none without a lease, and the shard still could not tell that it had |
| Always use the pin request of the early collection | Each client pins and unpins whatever it has open, per shard and round |
| The same request, fulfilled by waiting for closes | Chosen. It travels in the renewals, and only files that stay open for half of the retention are pinned, as before |

The lowest bit of the request says whether it is urgent, because the encoding of a renewal is released. A mount of 0.2.0
ignores it and pins at once, so a shard asks at most four times per retention.

An open can overlap a confirmation: its reply is in flight, or the client's own unlink is, or it opens an inode that is
unlinked already. Delaying the confirmation for such calls was rejected, because a create can wait for the space that the
purge would free. Instead the open detects the overlap afterwards, and then pins before it returns.

The cost is that one dead client delays all purges of its shards by up to `session_timeout`. That is shorter than the
retention, so it shows only when space is short.
