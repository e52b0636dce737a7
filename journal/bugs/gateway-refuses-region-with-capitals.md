# A region with capital letters gets 400 (open)

**Found by** an independent test by a model, with s3cmd's default region `US`.

**Cause.** `s3s` validates the region's name after the signature, which covers that name, so the gateway cannot rewrite it first.

**State.** Not attempted. s3cmd would follow an `AuthorizationHeaderMalformed` with a `Region` element, which the errors of `s3s` cannot carry.

**Test.** `known_issue_region_can_have_capital_letters`.
