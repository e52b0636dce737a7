# A slow link of a mount failed its writes

Found by an independent test of the mount, run by a model. At 30 Mbit/s, one writer got `EIO` after 20 s from a healthy
cluster, and most of the accepted data was dropped.

**Cause.** An upload's deadline included its wait behind the others, so the whole write buffer had to drain within
`request_timeout`. Eight uploads also shared the link, and so all exceeded the timeout of a fragment write.

**Fix.** The wait counts only from the last upload that succeeded. A client starts with two concurrent large uploads, adds
one after each that took under an eighth of `request_timeout`, and removes one after each that took over a quarter.

Short uploads and still slower links needed [another fix](slow-link-failed-short-uploads.md).

**Test.** `slow_link_of_the_client_delays_a_stream_and_fails_no_write`. It fails with `Timeout` after 21 s if the wait in the
queue counts again.
