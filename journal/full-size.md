# The main job at full size

**Question.** With 2,000 mounts and 400 storage nodes, where does the time of the farm job go, while logs stream and a storage machine dies and is rebuilt?
And at which load does the cluster stop following? One machine holds about 100 mounts, and its tiers share their cores, so it shows neither the hot spots that 2,000 mounts make nor a tier's own limit.
