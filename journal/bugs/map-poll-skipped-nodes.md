# The search for a map skipped every second node

**Found by** the [generated recovery states](../recovery-advice.md#generated-states), at seed 2002554.

**Symptom.** `repair` never started. Of four configured metadata nodes, the first and third were lost, and the second had a damaged disk and an old map.

**Cause.** While one poll was pending, both a hedged poll and its failure advanced the cursor. So the command asked only the two lost nodes.

**Fix.** Only a new poll advances the cursor.

**Test.** `new_process_finds_the_only_node_that_serves_a_map` in the simulator.
