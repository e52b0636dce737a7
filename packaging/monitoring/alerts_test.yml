# Run with `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - name: the controller moves, and the new leader reports a stalled rebuild before it fails
    interval: 1m
    input_series:
      - {series: 'stripefold_controller_is_leader{instance="a"}', values: 1x5 0x40}
      - {series: 'stripefold_controller_is_leader{instance="b"}', values: 0x5 1x30 0x10}
      - {series: 'stripefold_controller_incomplete_slots{instance="a"}', values: 0x45}
      - {series: 'stripefold_controller_incomplete_slots{instance="b"}', values: 0x5 4x30 0x10}
      - {series: 'stripefold_storage_rebuilt_bytes_total{instance="c"}', values: 0+10x15 150x30}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 33m
        exp_samples: [{labels: '{alertname="StripefoldRebuildStalled"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 42m
        exp_samples: [{labels: '{alertname="StripefoldNoController"}', value: 1}]
  - name: alerts keep firing while the controller's leader changes at every second scrape
    interval: 1m
    input_series:
      - {series: stripefold_controller_is_leader, values: 1 0 1 0 1 0 1 0 1}
      - {series: stripefold_controller_health, values: 2 0 2 0 2 0 2 0 0}
      - {series: stripefold_controller_down_nodes, values: 4 0 4 0 4 0 4 0 0}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="StripefoldUnavailable"}', value: 1}
          - {labels: '{alertname="StripefoldNodeDown"}', value: 1}
      - {expr: ALERTS, eval_time: 8m, exp_samples: []}
  - name: all other alerts fire after two healthy hours
    interval: 1m
    input_series:
      - {series: stripefold_controller_is_leader, values: 1x240}
      - {series: stripefold_controller_health, values: 0x120 2x120}
      - {series: stripefold_controller_down_nodes, values: 0x120 3x120}
      - {series: stripefold_controller_capacity_bytes, values: 100x240}
      - {series: stripefold_controller_available_bytes, values: 21x120 19x120}
      - {series: stripefold_metadata_capacity_bytes, values: 100x240}
      - {series: stripefold_metadata_available_bytes, values: 21x120 19x120}
      - {series: stripefold_metadata_led_shards, values: 6x240}
      - {series: stripefold_raft_elections_won_total, values: 0+1x120 120+2x120}
      - {series: 'stripefold_raft_log_batch_seconds_bucket{le="0.1"}', values: 0+10x120 1200+9x120}
      - {series: 'stripefold_raft_log_batch_seconds_bucket{le="1"}', values: 0+10x120 1200+10x120}
      - {series: 'stripefold_raft_log_batch_seconds_bucket{le="+Inf"}', values: 0+10x120 1200+10x120}
      - {series: stripefold_storage_repaired_fragments_total, values: 0x120 0+1x120}
      - {series: stripefold_metadata_failing_snapshot_schedules, values: 0x120 1x120}
      - {series: stripefold_certificate_remaining_seconds, values: 2599260-60x240}
      - {series: stripefold_fuse_io_errors_total, values: 0x120 0+1x120}
      - {series: stripefold_client_expired_sessions_total, values: 0x120 0+1x120}
      - {series: stripefold_rpc_server_rejected_connections_total, values: 0x120 0+1x120}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2h, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 4h, exp_samples: [{labels: '{}', value: 13}]}
