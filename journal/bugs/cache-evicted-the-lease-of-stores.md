# The metadata cache evicted the lease of unsaved stores

**Found by** an independent test by a model. With `find` on a small cache, 938 of 956 stores after another mount's `close` were dropped, and disjoint stores got a false `EIO`.

**Cause.** The cache released a data lease like any other, without dropping the kernel's pages. Other mounts' commits then did not wait for them.

**Fix.** An open file retains the scope of a lease that can protect stores. The one function that removes scopes skips it, whatever asks for the eviction.

**Test.** `data_lease_of_a_store_outlasts_the_eviction_of_the_metadata_cache`.
