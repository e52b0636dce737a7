# `fsck` reported a lagging total as damage

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** While a job kept rewriting a file, 4 of 58 runs reported a wrong usage of one of its ancestors.

**Cause.** A directory's total lags those of its subdirectories. The file alternated between two sizes, so all three passes could see the same difference.

**Fix.** The last pass watches such an error for 3 s, and drops it if the total becomes right or the subdirectories change. Adding the versions of
all descendants to the error was rejected: any change anywhere would then hide a wrong total of the root.

**Cost.** 3 s for each 16 directories whose total is really wrong.

**Test.** `fsck_reports_no_error_while_files_alternate_between_two_sizes`, which failed 7 of 10 runs without the fix. Two drafts only made holes, which do not count.
