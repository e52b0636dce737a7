# Minimum fragment size and inline limit

[Packs](small-file-packs.md) have since raised `inline_limit` to 64 KiB.

## Problem

A stripe costs k + m write requests, up to k read requests and (k + m) / k times its length. A wide
stripe saves bytes and a narrow one saves requests. Inline data needs no storage request, but every
metadata replica stores it and every lookup of the file carries it. Most files of a build are short
enough for these settings to decide their cost.

## A source tree

The source of git 2.39.5 (4,333 files, 41.2 MB, median 1,725 bytes), extracted on one mount and read
on another, at 4+2 on 8 nodes. One run each. The counts include 1 to 2% of hedged requests.

| `inline_limit` | `min_fragment_size` | Fragment writes | Fragment reads | Stored / source | Inline bytes |
|---|---|---|---|---|---|
| 1 KiB | 4 KiB | 9,953 | 4,505 | 1.73 | 0.7 MB |
| 1 KiB | 8 KiB | 9,022 | 3,604 | 1.90 | 0.7 MB |
| **1 KiB** | **16 KiB** | 8,421 | 3,015 | 2.11 | 0.7 MB |
| 1 KiB | 32 KiB | 8,149 | 2,775 | 2.30 | 0.7 MB |
| 1 KiB | 128 KiB | 8,080 | 2,691 | 2.47 | 0.7 MB |
| 0 | 32 KiB | 13,333 | 4,480 | 2.35 | 0 |
| 4 KiB | 32 KiB | 4,298 | 1,507 | 2.10 | 3.5 MB |

Inline bytes are summed from the file sizes, per metadata replica. Every run sent 9,535 mutations, about
two per file. The machine had a load average of 60 to 150 on 32 cores, so the extraction times (50 to
70 s) say nothing about the settings.

## The price of a request

6,400 files of 16 KiB, 32 threads, on the same loaded machine. CPU time of the mounts and storage
nodes per file, in three alternating runs:

| `min_fragment_size` | Code | Create, ms | Cold read, ms | Stored |
|---|---|---|---|---|
| 16 KiB | 1+2 | 2.94, 2.96, 3.28 | 0.67, 0.52, 0.70 | 48 KiB |
| 8 KiB | 2+2 | 3.11, 3.14, 3.19 | 0.71, 0.72, 0.76 | 32 KiB |
| 4 KiB | 4+2 | 3.43, 3.56, 3.72 | 1.00, 0.94, 1.10 | 24 KiB |

Halving the bytes does not pay for doubling the requests at this size: creates cost 17% more and reads
61% more, by the means.

## Decision

`min_fragment_size` is 16 KiB. The first guess was 32 KiB, but 16 KiB stores the tree in 8% less space
for 3% more writes and 9% more reads, and a file below 32 KiB is still read with one request. The next
step, 8 KiB, saves 10% for 20% more reads. A cluster that is short of space can take that step.

`inline_limit` stays at 1 KiB, which already removes 39% of the fragment writes. 4 KiB would halve the
rest, but it raises the inline bytes per file from 160 to 810. For 4 billion such files in 5 replicas
that is 16 TB of metadata instead of 3 TB, in the store that decides lookup latency. A cluster with
few files can raise it. The effect on the metadata store's latency was not measured.
