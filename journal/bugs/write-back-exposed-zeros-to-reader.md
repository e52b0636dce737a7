# A read returned zeros for an append while the page was dirty

Found by an independent test of the clients, run by a model, on one mount in 8 of 470,000 reads. The saved file was right.

**Cause, from the source.** A READ loaded the append beyond the kernel's size, and a [write-back zeroed it](write-back-zeroed-appended-bytes.md).
The size rose before that page was dropped.

**Fix.** The READ now [raises the size first](store-to-remote-append-was-lost.md). The finder's script then had no zeros in 850,000 reads.

**Cost and test.** Those of that fix. No test forces this interleaving.
