# Bazel got no cache hit over TLS

**Found by** running the farm guide's recipe as it is written. The earlier run of Bazel had used a loopback address without TLS.

**Cause.** Bazel 4.2's HTTP cache offers only TLS 1.2, and the gateway accepted only 1.3. Bazel prints a warning and builds without the cache.

**Fix.** The gateway also accepts TLS 1.2, with the AEAD and ECDHE suites of `rustls`. The cluster's own connections still accept only 1.3.
