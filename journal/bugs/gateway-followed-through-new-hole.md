# `?follow` sent zeros for a hole that was filled later

**Found by** an independent test by a model. A writer extended its log with `ftruncate`.

**Cause.** The follower asked only for holes that had removed bytes.

**Fix.** If the file is sparse, it seeks the first hole beyond the size at the start, and ends there.

**Test.** `follow_ends_at_the_hole_of_an_extension`.
