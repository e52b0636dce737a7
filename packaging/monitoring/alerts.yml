# Prometheus alert rules for one cluster. docs/monitoring.md says what to do about each alert.
# No node exports the controller's gauges for some seconds after a change of its leader. Their rules use the last value
# of any leader, so that such a change does not reset `for`.
groups:
  - name: stripefold
    rules:
      - alert: StripefoldUnavailable
        expr: last_over_time(max(stripefold_controller_health and stripefold_controller_is_leader == 1)[3m:5s]) == 2
        for: 30s
        labels: {severity: critical}
        annotations: {summary: Some data or metadata cannot be reached}
      - alert: StripefoldNoController
        expr: absent(stripefold_controller_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No metadata node reports that it leads the controller group}
      - alert: StripefoldDegraded
        expr: last_over_time(max(stripefold_controller_health and stripefold_controller_is_leader == 1)[3m:5s]) >= 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: Redundancy has been reduced for an hour}
      - alert: StripefoldNodeDown
        expr: last_over_time(max(stripefold_controller_down_nodes and stripefold_controller_is_leader == 1)[3m:5s]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes are down"}
      - alert: StripefoldRebuildStalled
        expr: >
          last_over_time(max(stripefold_controller_incomplete_slots and stripefold_controller_is_leader == 1)[3m:5s]) > 0
          and sum(rate(stripefold_storage_rebuilt_bytes_total[5m])) == 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: A rebuild makes no progress}
      - alert: StripefoldStorageAlmostFull
        expr: >
          last_over_time(max(stripefold_controller_available_bytes and stripefold_controller_is_leader == 1)[3m:5s])
          / last_over_time(max(stripefold_controller_capacity_bytes and stripefold_controller_is_leader == 1)[3m:5s]) < 0.2
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of the storage capacity is available"}
      - alert: StripefoldMetadataAlmostFull
        expr: stripefold_metadata_available_bytes / stripefold_metadata_capacity_bytes < 0.2
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The metadata disk of {{ $labels.instance }} is almost full"}
      - alert: StripefoldDiskDamage
        expr: >
          increase(stripefold_storage_repaired_fragments_total[1h]) > 0
          or stripefold_storage_damaged_fragments > 0
          or time() - stripefold_storage_damaged_start_timestamp_seconds < 3600
          or time() - stripefold_disk_damage_timestamp_seconds < 3600
          or increase(stripefold_controller_identity_replacements_total[1h]) > 0
          or increase(stripefold_raft_divergent_replicas_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found missing or damaged data on its disk"}
      - alert: StripefoldFrequentElections
        expr: sum(increase(stripefold_raft_elections_won_total[5m])) > sum(stripefold_metadata_led_shards)
        for: 30m
        labels: {severity: warning}
        annotations: {summary: Raft leaders keep changing}
      - alert: StripefoldSlowMetadataDisk
        expr: histogram_quantile(0.99, rate(stripefold_raft_log_batch_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Log writes on {{ $labels.instance }} take more than 100 ms"}
      - alert: StripefoldApplicationErrors
        expr: increase(stripefold_fuse_io_errors_total[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "Applications on {{ $labels.instance }} received EIO"}
      - alert: StripefoldMountFenced
        expr: stripefold_client_fenced > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses all calls until it is mounted again or restarted with --end-fence"}
      - alert: StripefoldSessionExpired
        expr: increase(stripefold_client_expired_sessions_total[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} lost a session, and with it its locks"}
      - alert: StripefoldSnapshotScheduleFailing
        expr: max(stripefold_metadata_failing_snapshot_schedules) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} snapshot schedules keep failing"}
      - alert: StripefoldCertificateExpiring
        expr: stripefold_certificate_remaining_seconds < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"}
      - alert: StripefoldRejectedConnections
        expr: sum(rate(stripefold_rpc_server_rejected_connections_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: Nodes keep rejecting connections}
