# A lookup in a changed directory of a clone failed on full metadata disks

**Found by** an independent test of the latest fixes, run by a model.

**Symptom.** Once the share of the reserve for materializations was used, opening an untouched file gave `ENOSPC`: 80 of the finder's 200 reads.

**Cause.** A lookup materialized its name, and an [earlier fix](changes-in-clones-exhaust-the-reserve.md) had limited that. It was a regression.

**Fix.** On full disks, the leader reads the entry from the image before the query. The query answers with it if the entry is still lazy and its
tree is not removed. Reads of extended attributes do the same. All 200 reads succeed.

| Rejected option | Reason |
|---|---|
| Materialize for lookups without admission | A lookup precedes each `rename`, so renames would exhaust the reserve again |
| Answer `GetInodes` from the image too | Built, and removed. With the new path forced on, a simulator scenario showed that this request has to materialize: a writable `open` gets the file's data version from it |

**Cost.** On full disks, each such lookup reads the image's record again. The time was not measured.

The lookup was also the only step of an open with admission. In a test of the fix, 1,600 files with attributes of 60 kB were kept open, or read
beside changes of their directories. Pins and `GetInodes` then [exhausted the reserve](changes-in-clones-exhaust-the-reserve.md) of 64 MiB disks in 4 of 4 runs,
which gave `ENOSPC` before. That test advised undoing the fix. It stays, because the old bug failed plain reads, while 64,000 files of 1 kB added only
3 MiB, and open files in unchanged directories had that effect already. [Both are bounded now](../materialization-admission.md).

**Left.** By reading, hard links, records over 128 KiB, restricted mounts and attachments from 0.2.0 still get `ENOSPC`. Clients never read those from an image either.

**Test.** `files_in_a_changed_directory_of_a_clone_are_read_on_full_metadata_disks_needs_root`. For hard links,
`known_issue_hard_links_of_a_clone_are_read_on_full_metadata_disks_needs_root`.
