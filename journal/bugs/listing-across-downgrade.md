# A restart with release 0.2.0 repeated the entries of an open listing

Found by an independent test of the operator's tools, run by a model. Release 0.3.0 sorts a listing and has other
cookies, which 0.2.0 takes for hashes near the start of the directory.

A mount now sorts only once protocol version 3 is active, so an upgrade can be undone until then. Afterwards,
`restart-mount` refuses a binary before 0.3.0 while a sorted listing is open. Raising the state's version would also have
refused 0.3.0, which can continue it.

The test of the old cookies was deleted with the code for programs before 0.4.0. The other one is
`installed_binary_takes_over_or_else_the_previous_one_keeps_serving`.
