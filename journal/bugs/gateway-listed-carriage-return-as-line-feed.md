# A carriage return in a key was listed as a line feed

**Found by** an independent test by a model. `rclone copy` of the file `Icon\r` got 404.

**Cause.** `s3s` writes the raw byte, which XML parsers normalize.

**Fix.** It is escaped in XML responses. XML 1.0 cannot hold the other control characters at all; as in S3, those need `encoding-type=url`.

**Test.** `carriage_return_is_escaped_in_a_listing_but_not_in_an_object`.
