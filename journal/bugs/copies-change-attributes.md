# Imports, publications and clones changed attributes

Independent tests, run by a model, found these. Each command exited with 0.

| Symptom | Cause | Fix |
|---|---|---|
| Below a default ACL, an imported or published file became readable by other users | An inode without an ACL inherited the parent's, as after `tar x` | Only directories that an archive omits inherit it |
| An import stored an ACL for which the kernel then refused every access | In a user namespace, an unmapped id reads as 4294967295 | The import refuses that id |
| bsdtar's attribute names stayed percent-encoded, and its `LIBARCHIVE.xattr` records were dropped | Only GNU tar's form was decoded | Both are |
| `tree clone --owner` dropped `trusted.*` and `security.*` attributes | The clone was restricted like one by the new owner | It keeps the caller's `CAP_SYS_ADMIN` |
| Outside the mount's PID namespace, root's clone and import gave all files to root | A hidden caller has no capabilities | Root proves `CAP_SYS_ADMIN` through an extended attribute. Without it, such a copy is refused |

Decoding all escapes in each `SCHILY.xattr` name was a regression, which an independent test by a model found: `user.a%20b` from Python's
tarfile became `user.a b`. Such a record is now skipped if a `LIBARCHIVE.xattr` record has its name, and otherwise decoded as by GNU tar.

The check of the ACL is not in `Acl::parse`, because replicas of different releases must apply the same log entry alike.

Tests: `commands_permit_no_more_than_system_calls_needs_root`, `encoded_attribute_names_of_bsdtar_are_decoded`.
