# A setter's 65,000 groups locked directories for good, and stopped the logging of clocks

**Found by** an independent test by a model. The leader refused the same command of 22 MB again and again.

**Cause.** Each step of a batch had the groups and the ACLs, and one record has all steps. The clocks of all policies were rewritten in one entry, with their setters.

**Fix.** A step has only the result of the permission check. The steps are the same in number and order, so a batch that is stuck continues.
A batch also counts the bytes of its ACLs. The clocks are logged in as many entries as they need.

**Test.** `batch_of_a_setter_with_many_groups_fits_its_record`, `clocks_of_policies_with_many_groups_outlast_a_failover`.

The second test also passes without its fix once a write set can span log entries. The fix keeps those entries short, and works before that is active.
