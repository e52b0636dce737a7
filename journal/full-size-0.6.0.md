# The main job at full size, with confirmed reads

**Question.** This release confirms each read with a quorum, and checks locks at the receiver. What does that cost the farm job with 2,000 mounts and 400 storage nodes,
and where does its time go now? One machine shows neither the hot shards of 2,000 mounts nor the tail that uneven machines add, so this needs
the machines of [the first table](full-size.md#method). A second, later cluster answers what the changes since then gain there.
