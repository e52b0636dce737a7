# The number of hedges had lost its limit

Found by a model that reviewed changes of tests. When the budget began to count bytes, its test stopped requiring at most one hedge per
100 responses. Hedges of one request could reach 4%, and long responses could pay for many short hedges.

Both limits now apply, and `hedges_are_a_bounded_share_of_requests_and_bytes` checks both.
