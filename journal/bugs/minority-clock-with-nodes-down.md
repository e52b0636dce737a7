# A minority's clocks moved all times while other nodes were down

**Found by** an independent test of the core, run by a model. Two of five nodes were a day ahead at a staggered start, and all new
files stayed a day ahead. With one of three a day behind and another down, time stood still. In both cases 25 to 38% of the files
were not newer than one that another mount had written before. Release 0.3.0 has this too.

**Cause.** [The first fix](wrong-clock-at-start.md) waited for the clocks of a majority, but the median of a majority can be a
minority's clock.

**Fix.** A node counts the clocks that it does not know. Each known clock that could then be the median is a candidate, and the node
takes the one closest to the time that it last knew: the last complete median, or its shards' time. A candidate over 10 minutes
before that time comes last, because an outage cannot explain it. Waiting for a majority that agrees was not an option: with one node
down and one clock wrong, three nodes have none, and they must keep serving.

**Limit.** If an outage lasted longer than a wrong clock is behind, that clock is chosen until the missing node returns. Times
are then early but in order.

**Test.** `wrong_clocks_of_a_minority_change_no_time_while_other_nodes_are_down`, which fails without the fix.
