# Defects found by recorded histories

Both appeared in the first run on separate machines, after local fault runs had passed.

## A leader that only its followers can reach

One metadata node was cut off from the mounts but not from its peers. It stayed leader, so every mount
stalled for the whole 25 s and 15 operations failed with `EIO`, although a majority was reachable.

A prototype in which a follower relays the request turned the same fault into one stall of 1.7 s with no
error. The relay in `stripefold-rpc` was written at the same time ([simulator.md](simulator.md)), and the
prototype was dropped.

## Zeros at the end of a file that another mount extends

2 of about 6,300 log reads returned zeros in place of the last entries. With four readers on one mount and
one appender on another, about 1% of reads did. The kernel pads the last cached page with zeros. When a
reply carries a larger size, it evidently sets the size before it has dropped that page.

| Option | Result |
|---|---|
| Extend a short READ if the file grew while it was pending | Wrong guess: still 65 of 6,014 reads. The padded page is already in the cache. |
| Drop the page before the reply | Not enough, as we understand the kernel: a notification makes it ignore the pending reply, so the size would be stale |
| Direct I/O for readers | Not built: growth cannot be predicted at `open`, and every warm read would become a request |
| Drop the page, then raise the size by storing the last byte | Chosen: 0 of 10,613 reads |

Appends on the readers' own mount still gave zeros in 2 of 10,956 reads, so a direct write that extends a
file with readers now drops the page before its reply. After that, none of 40,571 reads had zeros.

That was not the end: the regression test failed once more on a loaded machine, in the range of an append on the
readers' own mount. The client had recorded the new end of the padding when it took the append, before the page was
dropped, so a concurrent GETATTR saw no growth and raised the size. It now records it after the drop, and looks for
padding after the write instead of before it.

With 8 copies of the test running at once, 11 of 24 runs failed before that change and 0 of 48 after it.
