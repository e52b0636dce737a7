# Alerts resolved during the largest storage outage

Found by an independent test of the operator's tools, run by a model. With most storage nodes silent, the controller's leader changes every 20 s, and no node exports its gauges for some seconds. That reset each
`for`, so `Unavailable` kept resolving and `NodeDown` never fired.

The rules now take the last value that any leader has exported within 3 minutes. `max_over_time` was rejected, because it would turn a short event into an alert. Operators must install the new `alerts.yml`.

Test: the second case of `packaging/monitoring/alerts_test.yml`.
