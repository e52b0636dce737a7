# `--publish` and `tree remove` ignored a trailing slash

**Found by** an independent test by a model.

**Symptom.** `--publish FILE=latest/` replaced the symlink `latest`, and `tree remove FILE/` removed a file.

**Cause.** Both parsed the path into components, which drops the slash.

**Fix.** With the slash, both need a directory.

**Test.** `trailing_slash_replaces_and_removes_no_file`.
