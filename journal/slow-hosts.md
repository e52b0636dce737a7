# Writes beside slow hosts

**Problem.** A stripe waits for the slowest of its nodes. At [full size](full-size.md), the hosts take over 35% of the CPU time of ten of the 50 storage machines, each with 8 nodes.
