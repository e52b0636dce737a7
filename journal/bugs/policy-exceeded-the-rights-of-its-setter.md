# A policy removed files that its setter could no longer remove

**Found by** an independent test by a model. Passes continued after the directory had left the tenant's subtree, after a `chmod` had returned, and after the
revocation of the setter's certificate.

**Cause.** The record had the highest searchable ancestor in place of the root of the certificate, and no certificate. A batch read permissions once, and
its lock did not delay their change.

**Fix.** `set` and each batch need the whole path from the certificate's root, and a certificate that is not revoked. A batch also locks the
policy's directory, and the lock delays changes of permissions and refuses write leases. A policy of 0.5.0 keeps its record until it is set again.

**Test.** `setter_needs_the_whole_path_to_its_directory`, `pass_removes_nothing_after_a_chmod_has_denied_it`, `revocation_of_the_setters_certificate_suspends_…`,
`status_warns_of_a_policy_whose_certificate_is_revoked`.
