# Alert rules for a Prometheus that scrapes gateways and replicas under the job name `gridspan`.
groups:
  - name: gridspan
    rules:
      - alert: GridspanDaemonDown
        expr: up{job="gridspan"} == 0
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it again."
      - alert: GridspanNoScheduler
        expr: gridspan_scheduler_known == 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} knows of no scheduler, so jobs may be refused. Run `gridspan doctor`."
      - alert: GridspanReplicaBehind
        expr: gridspan_replica_caught_up == 0
        for: 10m
        annotations:
          summary: "{{ $labels.instance }} has not caught up, and does not vote. Its log says why."
      - alert: GridspanMembersOutOfReach
        expr: gridspan_reachable_members < max_over_time(gridspan_reachable_members[6h])
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} reaches fewer gateways and replicas than it did. `gridspan doctor` names them."
      - alert: GridspanCertificateExpires
        expr: gridspan_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        annotations:
          summary: "The certificate of {{ $labels.instance }} lapses within a month."
      - alert: GridspanDiskNearlyFull
        expr: gridspan_disk_free_bytes < 10e9
        for: 10m
        annotations:
          summary: "{{ $labels.instance }} has under 10 GB free. On a replica, see `gridspan queue stored`."
      - alert: GridspanLinkLosesData
        expr: >
          rate(gridspan_link_resent_bytes_total[10m]) > 0.02 * rate(gridspan_link_sent_bytes_total[10m])
          and rate(gridspan_link_sent_bytes_total[10m]) > 1e5
        for: 10m
        annotations:
          summary: "Over 2% of what {{ $labels.from }} sends to {{ $labels.to }} is sent again."
      - alert: GridspanQuotaNearlyUsed
        expr: max by (user) (gridspan_stored_bytes / gridspan_quota_bytes) > 0.9
        annotations:
          summary: "{{ $labels.user }} has used over 90% of their quota, and will soon have jobs refused."
      - alert: GridspanMuchWorkIsRepeated
        expr: >
          max by (user, site) (increase(gridspan_repeated_core_seconds_total[1h]))
          > max by (user, site) (increase(gridspan_core_seconds_total[1h])) / 4 + 3600
        for: 15m
        annotations:
          summary: "Over a fifth of the computing for {{ $labels.user }} at {{ $labels.site }} fails or is done twice."
