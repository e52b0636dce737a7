# A contended lock was never granted

**Found by** an independent test by a model. Of 2,000 mounts that waited for one `flock`, 54 got it. So did 40 mounts at a round trip of
2 ms. Killed waiters kept a free lock blocked.

**Cause.** Simultaneous waiters had one ticket, the applied log index. A waiter that answered its offer lost the offer and went behind
the others, whose first was then old enough to need an offer itself. Once a rotation took over 50 ms, it never ended. Offers
that were answered after their 0.5 s had the same effect, with distinct tickets too.

**Fix.** Tickets are distinct. An answer to an offer is granted if the lock is free, whatever its position and age. A waiter that was
too late gets a longer offer next time, so faster ones do not starve it. A killed waiter's request takes its grant and returns it,
which is quicker than letting its offer expire.

Each pass also examined every waiter, about five times per handover. It now examines the first one of each distinct lock. Waiters for
thousands of distinct ranges of one file still cost a step each.

**Tests.** `each_of_60_simultaneous_waiters_gets_the_lock`, `waiters_whose_requests_take_longer_than_an_offer_get_the_lock`,
`cancelled_waiters_block_no_free_lock`, `candidates_are_the_first_request_and_those_of_holders`.
