# A page with an own commit lost its stores

**Found by** an independent test by a model. Release 0.5.0 has it too. Two mounts mapped a file of 5,000 bytes. The first loaded a page over its own uncommitted write, and then
read 70 MiB of another file, which evicted the page's copy. Both stored to their own bytes, and the first one's `msync` failed with `EIO`.

**Cause.** Without a copy, the merge looks for the page's hash among the versions whose extents the client has had. The reply to a commit lacks staged and long
extent maps, so the version after an own commit was missing. The guess that stood in for it failed if the other mount had stored to a byte of that commit.
The order of the load did not matter: cached writes and saved stores lost the page too. So did a load from the cache of staged files, which fetches no extents.

**Fix.** For a file that can be mapped, the client keeps the extents that its commits have written, and the bytes of such loads. The merge applies them to each
earlier version, and the hash confirms the result. That also ends the loss after [a store that undoes an own commit](evicted-page-copy-gave-eio.md).

| Other option | Why not |
|---|---|
| Fetch the extents after each commit | One more request for each commit of each database, and another mount's commit can come first |
| Evict changed copies last | Writing 64 MiB of another file would still evict them |
| Drop the kernel's page with its copy | It limits the page cache of `O_RDWR` files to 64 MiB, and loses direct reads into mappings |

**Cost.** Up to 1,024 changes and 1 MiB of staged bytes for each such file, and one copy of those bytes.

**A change beyond that limit** is forgotten. Two remedies were built:

| Remedy | Result |
|---|---|
| Fetch the extents of a change when it is forgotten | Not kept. The page was merged after 8 MiB of later commits of 32 KiB, and refused after 16 MiB. That took 430 and 926 further requests for 256 and 512 commits, which each database would pay |
| **Search the base** | Disjoint stores leave each byte of the base in one of the two pages. The merge tries each contiguous series of their differing runs, and the hash confirms the result. That needs no request and no memory, and at most 4,160 hashes for a page that would otherwise be refused |

**What remains.** The search fails if each mount has a store between two of the other, if the pages differ in over 64 runs, or if the stores adjoin and change over 64 bytes.

**Tests.** `evicted_page_is_merged_if_another_client_stores_…`, `evicted_page_of_a_staged_file_is_merged`, `evicted_page_is_merged_after_megabytes_…`, and `known_issue_interleaved_stores_…`.
