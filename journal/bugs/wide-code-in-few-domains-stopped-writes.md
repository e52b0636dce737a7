# From the 48th storage node on, one failure stopped all writes in four failure domains

Found by an independent test of the servers, run by a model. The default changed to 8+3 with only four domains, which narrows it to 1+3. A write needs m + 1 slots, so it survives k - 1 failures: none.

The default now changes only with at least six domains, where k is 3. A cluster that has 1+3 or 2+3 by default gets new groups of 2+2 or 3+2 after the upgrade, and its old groups become read-only.
Requiring eleven domains was rejected, because it would lower the parity of existing clusters with six to ten. With six to eight domains, new data therefore still takes more space from the 48th node on.

Tests: `the_default_code_keeps_the_failures_that_writes_tolerate`, `a_narrowed_wide_code_of_an_earlier_release_is_replaced`.
