# Root of a user namespace got `ESTALE` in a sticky directory

**Found by** an independent test of the mount, run by a model. It removed another user's entry while another mount kept replacing that.

**Cause.** For this caller, `ESTALE` makes the kernel repeat its sticky check. If the entry changes again, no repetition is left.

**Fix.** The removal is permitted if `/proc` shows `CAP_FOWNER` in a namespace that maps the entry's user and group. Every other case
is still left to the kernel's check.

**Cost.** More reads of `/proc` for such a removal, in place of a repeated call; not measured.

**What remains.** Root outside the mount's PID namespace still gets `ESTALE` (`known_issue_hidden_root_removes_a_changing_sticky_entry_needs_root`).
By reading, so does a caller on an id-mapped mount, and one that should get `EPERM` for an unmapped owner.

**Tests.** `root_of_a_user_namespace_removes_a_changing_sticky_entry_needs_root` failed in 1 of 2 runs without the fix, and in 0 of 20 with it.
`root_of_a_user_namespace_removes_no_sticky_entry_with_an_unmapped_id_needs_root`.
