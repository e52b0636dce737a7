# Parameters of links and several checksums were ignored

**Found by** an independent test by a model. A link with `x-amz-write-offset-bytes` replaced its object, `x-amz-meta-*` was dropped, and a wrong SHA-512 checksum got 200.

**Cause.** Only headers were read, and only five algorithms were looked for. Completions and `DeleteObjects` verified less than their requests stated.

**Fix.** `x-amz-*` parameters become headers before `s3s` runs, except two placeholders of the SDK for JavaScript. Other algorithms are refused.
A completion verifies part checksums, composite checksums and the size, and reads a part whose upload stored no such checksum. XML bodies are verified too.

**Test.** `accepted_parameters_and_headers_take_effect`, `completion_verifies_the_size_and_the_checksums_of_its_parts`.
