# Long commands ignored renewed credentials

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** `files put` failed during the documented rotation of the authority.

**Cause.** Only nodes and mounts reloaded their credential file.

**Fix.** `files` and the administrative commands use the same reloading network.

**Test.** `rotating_the_authority_under_load_causes_no_error` now also runs an upload through the rotation.
