# A repair without the storage nodes dropped references

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With most storage nodes stopped, `repair` printed `unreadable: image` and succeeded. Clones lost their data
once their source was deleted.

**Cause.** Its guard trusted `is_up` in the map, but the controller marks no node as down while most are silent.

**Fix.** The repair checks the image's stripes itself. It continues only if one is lost on the word of its holders, or
if the image is malformed.

**Test.** `image_on_silent_storage_nodes_stops_the_repair` in the simulator.
