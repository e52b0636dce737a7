# Run with `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - name: the controller moves, and the new leader reports a stalled rebuild before it fails
    interval: 1m
    input_series:
      - {series: 'stripefold_controller_is_leader{instance="a"}', values: 1x5 0x40}
      - {series: 'stripefold_controller_is_leader{instance="b"}', values: 0x5 1x30 0x10}
      - {series: 'stripefold_controller_rebuild_remaining_bytes{instance="a"}', values: 0x45}
      - {series: 'stripefold_controller_rebuild_remaining_bytes{instance="b"}', values: 0x5 900x30 0x10}
      - {series: 'stripefold_storage_rebuilt_bytes_total{instance="c"}', values: 0+10x15 150x30}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 33m
        exp_samples: [{labels: '{alertname="StripefoldRebuildStalled"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 42m
        exp_samples: [{labels: '{alertname="StripefoldNoController"}', value: 1}]
