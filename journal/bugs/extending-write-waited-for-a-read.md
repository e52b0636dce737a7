# An extending write waited for a READ until `request_timeout`

Found by a model that ran a tester's sequential histories beside concurrent reads, page faults and `stat` calls. A write through an
`O_RDWR` descriptor took 20 s in 3 of 39 histories. The data stayed right.

**Cause (inferred).** The READ of the former last page [raises the size](store-to-remote-append-was-lost.md), and drops the later pages
first. The writer keeps one of those locked until its WRITE is answered, which waits for the READ's page.

**Fix.** After 1 s, that READ raises the size only to the end of its own pages, which exposes no later one. Then 0 of 212 histories
had a call above 4 s.

**What remains.** Such a write still takes 1 s. After that timeout, a read can end at a page boundary within another mount's append.

**Test.** `extending_write_does_not_wait_for_a_read_that_raises_the_size`.
