# The gateway's uploads, ETags and listings

The gateway should reach 80% of the client library's rate, for 16 KiB and for 1 GiB objects. All timings here are rough:
opt-level 1, two gateways and 8 storage nodes on one 32-core machine with a load average of about 50. The counts are exact.

## Publishing an object

The first version used only existing calls: an unnamed file, a commit, an extended attribute and a link. The cluster
purges an unnamed file by itself, so an interrupted upload needs no cleanup. That is still the path for objects above 256 KiB.

| 16 KiB, per object | Mutations | Reads of metadata | Rate, relative to the library's `create` |
|---|---|---|---|
| Library: create, write, close | 2 | 1 | 1 |
| Library, with a rename, which makes it atomic | 3 | 3 | 0.80 (one run) |
| S3, unnamed file and link | 4 | 3 | 0.59 (one run) |
| Plain HTTP, which stores no attribute | 3 | 3 | 0.64 (one run) |
| S3, `CreateWholeFile` | 1 | 1 | 1.06, 1.09, 0.93 |
| Plain HTTP, `CreateWholeFile` | 1 | 1 | 1.02, 1.54, 1.00 |

`CreateWholeFile` puts the name, the bytes and the attribute into one log entry. It handles only the common case, and the
gateway falls back on the unnamed file if the name is present, the storage nodes are full or the session has ended. In the
same three rounds, S3 created 4,142, 3,311 and 3,804 objects per second, and SeaweedFS 4.18, with three copies and no sync, 2,026, 2,083 and 1,900.

A link cannot replace a name, so a replacement links the file into the staging directory and renames it from there. A temporary name
beside the target would save the two operations that span shards, but a crash would leave it where no sweep finds it without a walk of
the tree. `CreateWholeFile` could replace a name too, but the old inode can be in another shard, which needs a workflow. That was not built.

Multipart uploads are staged in the root and not in each bucket, so that a bucket holds only its users' files. The cost is that
parts count against a bucket's quota only on completion. Temporary trees, which the cluster removes by itself, were rejected: they
end five minutes after their gateway, and an upload must outlive that.

Gateways take no write leases. Each request ends with a commit anyway, and readers would wait for the lease of a dead gateway.

## Changes during a request

An independent test of the first version found four wrong results, and reading found a fifth.

- **Mode.** It was taken before the body, so a `chmod 600` during the upload was undone. It is now restricted again at the last check, which costs a commit only if it has changed.
- **`If-Match` and a delete, a write in place or a `chmod`.** The rename is [conditional](conditional-changes.md#renames) on the target's state.
- **Removed directory.** Each step that resolves the path repeats on `Stale`. A link locks its name before it counts, so a failed one leaves the unnamed file usable.
- **`If-Range` with a date.** Accepting dates older than 1 s does not help: the client can have read the earlier version within that second. Only ETags match now.
- **`?follow`.** Sizes miss a truncation if the file regrows between two polls, and `data_version` also changes with each append. Each read now includes
  the previous 64 KiB and compares them. Comparing all bytes would be quadratic. That missed a log that regrew with the same last bytes, so each read after a change also asks the shard for the version of the last truncation.

## The end of a multipart upload

An abort must exclude a running completion on any gateway.

| Option | Result |
|---|---|
| Check the upload again before the publication | Only narrows the race |
| The completion claims the upload with an exclusive create | After a failed or dead completion, the upload cannot be aborted without a timeout or a takeover, which has the same race |
| Rename the object out of the upload's directory | Chosen. The removal of a tree and a rename from it are ordered by the shards. A new object costs one more mutation |

An abort that has removed the directory then reads the key, and answers `NoSuchUpload` if this upload has created it. A completion answers only once
the directory is gone, so no slower repetition follows it. If another upload replaces the object between the rename and an abort, both still succeed, in that order.

The sweep must not trust a wall clock. The cluster's clock can jump too, so a gateway measures on its monotonic clock how long it has seen the same part inodes.
Alone, that would never remove anything on gateways that restart daily. So each sweep stores the measured time with the upload, and the next gateway continues
from it. Each adds only the time since it read that value, so concurrent gateways count no period twice.

## ETags

An ETag from the inode id and `data_version` costs nothing and is never stale. But clients compare an upload's ETag with its MD5 digest, and
rclone uses it as the hash of the file, so an S3 upload stores that digest. Binding it to the size and mtime was rejected, because
`touch -r` after an edit would keep a wrong digest. It is bound to `data_version`, which the shard appends in `CreateWholeFile`.

That has two costs, and both miss the target.

- An S3 object costs one `GetXattrs` per cold read, which runs beside the read of its data. Cold reads of 16 KiB per second: library 22,631, 14,996 and
  28,601; S3 12,541, 8,810 and 11,647; plain HTTP, without an attribute, 18,433, 17,022 and 15,057; SeaweedFS 6,906, 9,128 and 6,430.
  Prefetching the attributes with a directory's inodes would remove that request.
- MD5 is serial. It runs on another thread than the socket, and still limits one stream.

| 1 GiB, one stream, MiB/s | Write | Read |
|---|---|---|
| Library | 831, 537, 381 | 1,148, 1,234, 391 |
| S3 | 261, 207, 253 | 812, 704, 665 |
| Plain HTTP | 426, 453, 385 | 534, 598, 722 |

## Profiles

[performance.md](../docs/performance.md#gateway-expiry-copies-and-waiters) has the figures of a release build on an idle machine. There SeaweedFS creates objects
almost three times as fast as on the loaded one above, so the ratio of 2 in those first runs was an effect of the load. The rest of this section is from 8 cores of a busy machine, on tmpfs.

**Large uploads.** The hasher got batches of 512 KiB from the task that also receives and writes, so each idled while the other ran late. Now a queue of 8 chunks feeds it,
and it keeps its thread while that has data. In alternating runs, 1 GiB went from 405, 344 and 355 MiB/s to 441, 463 and 407. `openssl speed md5` gives 645 MiB/s on those cores.
A thread for the whole upload was rejected, because 512 slow clients would exhaust the pool. So was an ETag without MD5, which clients compare with their own digest.

**Small uploads.** The first client creates all of the benchmark's directories, so they are private and in one shard. Its leader uses 1.7 cores, a follower 0.45 and each gateway 1, and
40% of the 8 cores are idle. In the gateway, no function of its own stands out: system calls take 24%, and MD5 7%. When only S3 and plain HTTP alternate, they
reach 4,502, 5,677 and 5,590 against 5,841, 5,747 and 5,673 per second. The larger gap on the idle machine is not explained. There each S3 run directly followed one of the library, so its background work was a guess.
On the busy machine that order gave S3 4,528, 2,400 and 4,208 and plain HTTP 4,363, 4,597 and 4,512, which does not confirm it. The next step is a profile of the leader on an idle machine with a real disk.

On the idle machine the gap did not recur, without a change to the gateway. 15 runs of 4 s on two clusters varied the order, and the pause between two runs:

| | Uploads/s: S3; plain HTTP; library | CPU time per upload on the leader, us | In the gateways together, us |
|---|---|---|---|
| No pause | 3,665, 5,346, 5,057, 4,946; 5,603, 4,626, 4,434; 4,993, 4,956 | 338 to 506; 305 to 409; 255 to 265 | 364 to 399; 305 to 344 |
| 6 s | 5,951, 5,759; 6,133, 6,249; 5,369, 5,051 | 276 to 311; 261 to 280; 202 to 229 | 414 to 434; 330 to 348 |

The rate follows the leader's cost, whatever the protocol: the leader uses 1.6 to 1.9 cores in every run of a gateway. Both protocols send one lookup and one mutation, and most uploads carry their bytes through the one shard's log.
The only slow S3 run was the first on a new cluster. A pause gains a fifth, so a run does pay for the background work of its predecessor. The signature and MD5 cost a gateway about 70 us, and it is not the limit.
`bench-sharing.py` then gave S3 116% of the library's rate. The earlier run also had SeaweedFS on the same disk, whose effect was not measured.

**Small downloads.** Neither the gateway nor the library caches data, so a repeated download still reads from a storage node. On the idle machine, the signature and the record cost S3 17% against plain HTTP.
The `GetXattrs` of a first download made no difference there, so a request for the attributes of many inodes was not built.

## Listings

S3 lists in key order, and the shards by hash. A page therefore reads and sorts each directory on its path, which is quadratic for
a long one. A cache by directory would be wrong: behind a load balancer, a later page could use a sorted copy that is older than its
listing. So the marker carries a random id of the listing, and a copy serves only that id. boto3 listed a directory of 300,000 names in 42 s,
of which the first page took 2 s.

## What `s3s` 0.14 leaves to its user

Later versions need a newer Rust. Its source showed these gaps, which the gateway closes:

- It accepts `x-amz-*` headers that the signature does not cover, so a link for an upload could copy any object.
- It does not check the date of a version 2 header.
- It holds the upload of an HTML form in memory before any authentication, and each `aws-chunked` chunk, of up to 4 GiB.
- It accepts an `aws-chunked` body that ends early, and verifies neither `Content-MD5` nor `x-amz-checksum-*`.

The tests first signed with `curl --aws-sigv4`, whose signatures it refused (curl 7.88, with `UNSIGNED-PAYLOAD`). They now use the benchmark's signer,
and rclone is the independent one.
