groups:
  - name: pagegate
    rules:
      - alert: PagegateShardsUnavailable
        expr: min(pagegate_node_unavailable_shards) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          action: "Start the nodes that `pagegate status` lists. If one cannot return and the others' disks are intact, run `pagegate cluster declare-intact`."
      - alert: PagegateCommitsStalled
        expr: pagegate_host_oldest_unflushed_commit_age_seconds > 5
        labels: { severity: critical }
        annotations:
          action: "Run `pagegate status` on this host."
      - alert: PagegateGenerationsFailed
        expr: increase(pagegate_host_stops_total{reason!~"closed|fenced|required_call_failed"}[5m]) > 0
        labels: { severity: critical }
        annotations:
          action: "For durability_timeout, run `pagegate status` on this host. For another reason, keep the logs."
      - alert: PagegateApplicationStops
        expr: increase(pagegate_host_stops_total{reason="required_call_failed"}[5m]) > 0
        labels: { severity: warning }
        annotations:
          action: "An error of the application stopped a database. Look for it in the application's log."
      - alert: PagegateCommitsRefused
        expr: increase(pagegate_host_refusals_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          action: "Run `pagegate status`, then look at pagegate_node_wal_write_latency_seconds."
      - alert: PagegateDiskError
        expr: pagegate_node_disk_error > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          action: "`pagegate status` shows the error. If the disk is full, grow it or run `pagegate delete`."
      - alert: PagegateShardsUnderReplicated
        expr: max(pagegate_node_under_replicated_shards) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          action: "`pagegate status` names the reason. Replace a lost node with `pagegate cluster add-node` and `remove-node`."
      - alert: PagegateNodeSilent
        expr: max(pagegate_node_silent_nodes) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          action: "`pagegate status` names both ends. Check the network between them, and the addresses in their files."
      - alert: PagegateNoControllerLeader
        expr: max(pagegate_node_controller_leader) == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          action: "Start the controller's voters. If most are lost for good, run `pagegate cluster reset-controller --lost`."
      - alert: PagegateSecondProcess
        expr: max(pagegate_node_second_process) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          action: "Stop the second process of the node that `pagegate status` names."
      - alert: PagegateTicketsSlow
        expr: histogram_quantile(0.99, rate(pagegate_host_ticket_latency_seconds_bucket[5m])) > 0.06
        for: 5m
        labels: { severity: warning }
        annotations:
          action: "Look at pagegate_node_wal_write_latency_seconds and the network."
      - alert: PagegateBacklogHigh
        expr: pagegate_host_backlog_bytes > pagegate_host_backlog_limit_bytes / 2
        for: 1m
        labels: { severity: warning }
        annotations:
          action: "Run `pagegate status`, then look at pagegate_node_wal_write_latency_seconds."
      - alert: PagegateDiskFilling
        expr: predict_linear(pagegate_node_free_disk_bytes[6h], 86400) < 4e9
        for: 30m
        labels: { severity: warning }
        annotations:
          action: "Grow the disk, or run `pagegate cluster add-node`."
      - alert: PagegateDiskDamage
        expr: >-
          increase(pagegate_node_damage_total[1h]) > 0
          or (pagegate_node_damage_total > 0 unless pagegate_node_damage_total offset 1h > 0)
        labels: { severity: warning }
        annotations:
          action: "The node repairs it from its peers. Replace the disk if it recurs."
      - alert: PagegateArchiveStale
        expr: max(pagegate_node_archive_point_age_seconds - 2 * pagegate_node_archive_interval_seconds) > 60
        labels: { severity: warning }
        annotations:
          action: "`pagegate history` prints why no consistent point is complete."
      - alert: PagegateArchiveMaintenanceFailed
        expr: max(pagegate_node_archive_maintenance_error) > 0
        labels: { severity: warning }
        annotations:
          action: "`pagegate history` prints which merge, deletion or scrub failed."
      - alert: PagegateArchiveDamaged
        expr: max(pagegate_node_archive_recent_damages) > 0
        labels: { severity: critical }
        annotations:
          action: "The bucket has lost or changed an object. The nodes archive that shard again; `pagegate history` marks the points that stay damaged."
      - alert: PagegateErasureOverrun
        expr: pagegate_node_erasure_overrun_seconds > 0 or pagegate_node_archive_erasure_overrun_seconds > 0
        labels: { severity: warning }
        annotations:
          action: "Deleted data remains for longer than its bound. Repair the node's disk or the bucket, or add space."
      - alert: PagegateCertificateExpiring
        expr: >-
          pagegate_node_certificate_expiry_timestamp_seconds - time() < 60 * 86400
          or pagegate_host_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: { severity: warning }
        annotations:
          action: "Run `pagegate cluster renew-certificates`, and deploy the new files."
