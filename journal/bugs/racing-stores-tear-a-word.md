# Stores of two mounts tear an aligned word

**Found by** a model that read the merge. Two mappings store `BAAA` and `AAAC` over `AAAA`. Both `fsync` calls succeed, and the file has `BAAC`.

**Cause.** A store sends no request, and a write-back has whole pages. So these stores [send the same requests](../write-back-rule.md#two-mappings) as stores of the single bytes `B` and `C`, which must both be kept.

**Attempts.** Both ran on real processes, at a round trip of 1 ms. Without them, 100 of 100 words tore.

| Attempt | Result | Why it was not kept |
|---|---|---|
| Refuse a store to an aligned 8-byte word that another mapping has changed | No torn word, and `EIO` in 100 of 100 rounds | Programs without a race lose stores: `stores_of_two_clients_to_the_same_pages_are_all_kept` and three tests of `disjoint_stores` failed |
| A mount revokes the others' data leases before it loads a mappable page, and they save their stores first | No torn word and no error in 100 rounds | `mmap` sends no request, so this hits each `O_RDWR` descriptor. The first 200 alternating `pread` calls of two mounts took 9.1 ms each instead of 0.14 ms. Later ones were fast, so both mounts again kept pages, and the prototype did not exclude them for good. A complete one would charge each such read |

**What remains.** The word tears. A lock around the stores prevents that.

**Test.** `known_issue_racing_stores_of_two_mappings_to_an_aligned_word_do_not_mix`.
