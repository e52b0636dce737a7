# A short upload landed outside the root

**Found by** an independent test by a model. Its directory was moved between the headers and the body. A `chmod` in that time was ignored too.

**Cause.** The path of an object up to 256 KiB was resolved only before its body.

**Fix.** It is resolved and checked again afterwards, usually from the cache.

**Test.** `short_upload_resolves_its_directory_after_its_body`.
