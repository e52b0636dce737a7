# An extending write waited for a READ until `request_timeout`

Found by a model that ran a tester's sequential histories beside concurrent reads, page faults and `stat` calls. A write through an
`O_RDWR` descriptor took 20 s in 3 of 39 histories. The data stayed right.

**Cause (inferred).** The READ of the former last page [raises the size](store-to-remote-append-was-lost.md), and drops the later pages
first. The writer keeps one of those locked until its WRITE is answered, which waits for the READ's page.

**Fix.** After 1 s, that READ raises the size only to the end of its own pages, which exposes no later one. Then 0 of 212 histories
had a call above 4 s.

A later independent test met that 1 s in 59 of at most 84 writes beside page faults. If the unanswered write is the only growth, the READ
now waits 10 ms. None of about 300 writes then took 1 s.

**What remains.** Such a write can still wait 100 ms for each invalidation of its last page, and 1 s if another mount has also appended. After that timeout, a read can end at a page boundary within another mount's append.

**Tests.** `extending_writes_do_not_wait_for_faults_of_the_last_page`, `extending_write_does_not_wait_for_a_read_that_raises_the_size`.
