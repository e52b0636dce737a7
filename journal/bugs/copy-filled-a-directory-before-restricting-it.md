# A copy exposed the files of a private directory

**Found by** an independent test by a model.

**Symptom.** A source directory got mode 700 and then new files. Other users could read their copies during an update or export, and after a kill.

**Cause.** A directory got its owner, ACL and mode after its entries.

**Fix.** It first loses the access that the source does not grant. New access still comes last, since old entries can be private.

**Test.** `directory_loses_its_excess_access_before_it_gets_entries_needs_root`.
