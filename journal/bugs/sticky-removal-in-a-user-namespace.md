# Root of a user namespace gets `ESTALE` in a sticky directory

**Found by** an independent test of the mount, run by a model. It removed another user's entry while another mount kept replacing that.

**Cause.** For this caller, `ESTALE` makes the kernel repeat its sticky check. If the entry changes again, no repetition is left.

**Open.** No fix was tried. The caller's id maps could decide the check, as they do [after a `chown`](former-owner-kept-its-rights.md).

**Test.** `known_issue_sometimes_root_of_a_user_namespace_removes_a_changing_sticky_entry_needs_root`.
