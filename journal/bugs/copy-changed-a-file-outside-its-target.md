# A copy changed the owner and mode of a file outside its target

**Found by** an independent test by a model.

**Symptom.** An earlier copy from `cp -al` got the new mode of a source file that had also gained a second name.

**Cause.** A target with no more names than its source was taken to have only names in the tree.

**Fix.** A target with several names is kept only if nothing differs, and is replaced otherwise.

**Test.** `copies_change_no_file_of_an_earlier_hard_linked_copy`.
