# The sweep emptied a directory of root that a user had renamed

**Found by** an independent test by a model. The user could write the root, and renamed the directory to `.stripefold-uploads`.

**Cause.** Any directory that only root could write was accepted, and any old name in it was removed.

**Fix.** The directory needs mode 700. The sweep removes only names of the form that gateways generate, and a directory with entries only if it has the record of an upload.

**Test.** `sweep_removes_only_what_a_gateway_has_staged_needs_root`.
