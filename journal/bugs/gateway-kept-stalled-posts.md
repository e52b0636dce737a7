# Stalled requests without credentials took all connections

**Found by** an independent test by a model. A `POST` of a form whose body never arrived was still open after 120 s.

**Cause.** Only uploads had the idle timeout. `s3s` reads forms and XML itself.

**Fix.** The timeout wraps the body of every request, and a form is refused before its body.

**Test.** `stalled_body_times_out_in_the_reader_of_xml`, `response_closes_its_connection_unless_the_body_has_been_read`.
