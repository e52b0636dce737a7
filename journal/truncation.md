# Truncating a fragmented file

## Problem

A truncate deleted all its extents in one log entry, during which the shard served nothing else.

## Options

| Option | Result |
|---|---|
| Truncate in steps from the end | Not built: other mounts would see sizes that nobody set, and a failure would leave one (I3) |
| Hide the extents by their log index | Not built: reads would scan the hidden keys, and a new extent can need the key of a hidden one |
| A key generation per file range | Chosen. It also serves hole punching and the purge of an inode |

One run each, on a local cluster of release builds: a file of 1,000,000 extents of one byte is truncated to 500,
while another thread repeats `chmod` in the same shard.

| | `truncate` | Slowest `chmod` | `st_blocks` is final after |
|---|---|---|---|
| Before | 1,033 ms | 1,032 ms | 1.0 s |
| With generations | 3.7 ms | 37 ms | 2.4 s |

The cost is that `st_blocks` lags: an exact count would need a scan of the hidden extents.
