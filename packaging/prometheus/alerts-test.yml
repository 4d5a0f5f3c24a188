# For `promtool test rules`. Each case has one series that must raise the alert, and one that must not.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="gridspan",instance="bad"}', values: 0x5 }
      - { series: 'up{job="gridspan",instance="good"}', values: 1 1 1 1 0 0 }
    alert_rule_test:
      - alertname: GridspanDaemonDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: bad, job: gridspan }
            exp_annotations: { summary: "bad does not answer. Start it again." }
  - interval: 1m
    input_series:
      - { series: 'gridspan_scheduler_known{instance="bad"}', values: 0x5 }
      - { series: 'gridspan_scheduler_known{instance="good"}', values: 1 1 1 1 1 0 }
    alert_rule_test:
      - alertname: GridspanNoScheduler
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: bad }
            exp_annotations: { summary: "bad knows of no scheduler, so jobs may be refused. Run `gridspan doctor`." }
  - interval: 1m
    input_series:
      - { series: 'gridspan_replica_caught_up{instance="bad"}', values: 0x12 }
      - { series: 'gridspan_replica_caught_up{instance="good"}', values: 1x5 0x6 }
    alert_rule_test:
      - alertname: GridspanReplicaBehind
        eval_time: 12m
        exp_alerts:
          - exp_labels: { instance: bad }
            exp_annotations: { summary: "bad has not caught up, and does not vote. Its log says why." }
  - interval: 1m
    input_series:
      - { series: 'gridspan_reachable_members{instance="bad"}', values: 6 5x9 }
      - { series: 'gridspan_reachable_members{instance="good"}', values: 5 6x9 }
    alert_rule_test:
      - alertname: GridspanMembersOutOfReach
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: bad }
            exp_annotations: { summary: "bad reaches fewer gateways and replicas than it did. `gridspan doctor` names them." }
  - interval: 1m
    input_series:
      - { series: 'gridspan_certificate_expiry_timestamp_seconds{instance="bad"}', values: 2000000x1 }
      - { series: 'gridspan_certificate_expiry_timestamp_seconds{instance="good"}', values: 3000000x1 }
    alert_rule_test:
      - alertname: GridspanCertificateExpires
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: bad }
            exp_annotations: { summary: "The certificate of bad lapses within a month." }
  - interval: 1m
    input_series:
      - { series: 'gridspan_disk_free_bytes{instance="bad"}', values: 9000000000x12 }
      - { series: 'gridspan_disk_free_bytes{instance="good"}', values: 11000000000x12 }
    alert_rule_test:
      - alertname: GridspanDiskNearlyFull
        eval_time: 12m
        exp_alerts:
          - exp_labels: { instance: bad }
            exp_annotations: { summary: "bad has under 10 GB free. On a replica, see `gridspan queue stored`." }
  - interval: 1m
    input_series:
      - { series: 'gridspan_link_sent_bytes_total{from="a",to="b"}', values: 0+100000000x30 }
      - { series: 'gridspan_link_resent_bytes_total{from="a",to="b"}', values: 0+3000000x30 }
      - { series: 'gridspan_link_sent_bytes_total{from="a",to="c"}', values: 0+100000000x30 }
      - { series: 'gridspan_link_resent_bytes_total{from="a",to="c"}', values: 0+1000000x30 }
    alert_rule_test:
      - alertname: GridspanLinkLosesData
        eval_time: 30m
        exp_alerts:
          - exp_labels: { from: a, to: b }
            exp_annotations: { summary: "Over 2% of what a sends to b is sent again." }
  - interval: 1m
    input_series:
      - { series: 'gridspan_stored_bytes{user="ada"}', values: 95x1 }
      - { series: 'gridspan_quota_bytes{user="ada"}', values: 100x1 }
      - { series: 'gridspan_stored_bytes{user="bob"}', values: 85x1 }
      - { series: 'gridspan_quota_bytes{user="bob"}', values: 100x1 }
    alert_rule_test:
      - alertname: GridspanQuotaNearlyUsed
        eval_time: 1m
        exp_alerts:
          - exp_labels: { user: ada }
            exp_annotations: { summary: "ada has used over 90% of their quota, and will soon have jobs refused." }
  - interval: 1m
    input_series:
      - { series: 'gridspan_core_seconds_total{user="ada",site="a"}', values: 0+6000x90 }
      - { series: 'gridspan_repeated_core_seconds_total{user="ada",site="a"}', values: 0+2000x90 }
      - { series: 'gridspan_core_seconds_total{user="ada",site="b"}', values: 0+6000x90 }
      - { series: 'gridspan_repeated_core_seconds_total{user="ada",site="b"}', values: 0+1000x90 }
    alert_rule_test:
      - alertname: GridspanMuchWorkIsRepeated
        eval_time: 90m
        exp_alerts:
          - exp_labels: { user: ada, site: a }
            exp_annotations: { summary: "Over a fifth of the computing for ada at a fails or is done twice." }
