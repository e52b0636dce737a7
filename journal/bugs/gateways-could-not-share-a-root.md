# Gateways with and without `--squash-root` could not share a root

**Found by** an independent test by a model. One kind answered replacements and multipart uploads with status 500.

**Cause.** Both used one staging directory, which must be private to the user of the gateway: root for one kind, and 65534 for the other.

**Fix.** The kind that finds the other's directory uses a second name. Sharing one directory would let each squashed client read and replace the uploads of root's keys.
So a multipart upload must stay with one kind.

**Test.** `gateways_with_and_without_squashed_root_share_a_root`.
