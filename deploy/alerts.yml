groups:
  - name: pagegate
    rules:
      - alert: PagegateShardsUnavailable
        expr: min(pagegate_node_unavailable_shards) > 0
        for: 15s
        labels: { severity: critical }
      - alert: PagegateCommitsStalled
        expr: pagegate_host_oldest_unflushed_commit_age_seconds > 5
        labels: { severity: critical }
      - alert: PagegateGenerationsFailed
        expr: increase(pagegate_host_stops_total{reason!~"closed|fenced"}[5m]) > 0
        labels: { severity: critical }
      - alert: PagegateCommitsRefused
        expr: increase(pagegate_host_refusals_total[5m]) > 0
        labels: { severity: critical }
      - alert: PagegateDiskError
        expr: pagegate_node_disk_error > 0
        for: 15s
        labels: { severity: critical }
      - alert: PagegateShardsUnderReplicated
        expr: max(pagegate_node_under_replicated_shards) > 0
        for: 10m
        labels: { severity: warning }
      - alert: PagegateNodeSilent
        expr: max(pagegate_node_silent_nodes) > 0
        for: 1m
        labels: { severity: warning }
      - alert: PagegateNoControllerLeader
        expr: max(pagegate_node_controller_leader) == 0
        for: 1m
        labels: { severity: warning }
      - alert: PagegateSecondProcess
        expr: max(pagegate_node_second_process) > 0
        for: 1m
        labels: { severity: warning }
      - alert: PagegateTicketsSlow
        expr: histogram_quantile(0.99, rate(pagegate_host_ticket_latency_seconds_bucket[5m])) > 0.06
        for: 5m
        labels: { severity: warning }
      - alert: PagegateBacklogHigh
        expr: pagegate_host_backlog_bytes > pagegate_host_backlog_limit_bytes / 2
        for: 1m
        labels: { severity: warning }
      - alert: PagegateDiskFilling
        expr: predict_linear(pagegate_node_free_disk_bytes[6h], 86400) < 4e9
        for: 30m
        labels: { severity: warning }
      - alert: PagegateDiskDamage
        expr: >-
          increase(pagegate_node_damage_total[1h]) > 0
          or (pagegate_node_damage_total > 0 unless pagegate_node_damage_total offset 1h > 0)
        labels: { severity: warning }
      - alert: PagegateCertificateExpiring
        expr: >-
          pagegate_node_certificate_expiry_timestamp_seconds - time() < 60 * 86400
          or pagegate_host_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: { severity: warning }
