# promtool test rules deploy/alerts/vatkeep.test.yml
rule_files: [vatkeep.rules.yml]
tests:
  - name: a kernel is not ready only when none of its copies is
    interval: 1m
    input_series:
      - { series: 'up{job="vatkeep",kernel="a",instance="a1"}', values: 1x5 }
      - { series: 'vatkeep_ready{job="vatkeep",kernel="a",instance="a1"}', values: 1x5 }
      - { series: 'up{job="vatkeep",kernel="a",instance="a2"}', values: 0x5 }
      - { series: 'up{job="vatkeep",kernel="b",instance="b1"}', values: 0x5 }
    alert_rule_test:
      - eval_time: 3m
        alertname: VatkeepKernelNotReady
        exp_alerts:
          - exp_labels: { kernel: b, severity: critical }
            exp_annotations: { summary: No copy of b can run calls. }

  - name: a closed link is cut only if something is owed
    interval: 1m
    input_series:
      - { series: 'vatkeep_peer_connected{kernel="a",peer="idle"}', values: 0x5 }
      - { series: 'vatkeep_peer_owed{kernel="a",peer="idle"}', values: 0x5 }
      - { series: 'vatkeep_peer_connected{kernel="a",peer="cut"}', values: 0x5 }
      - { series: 'vatkeep_peer_owed{kernel="a",peer="cut"}', values: 1x5 }
    alert_rule_test:
      - eval_time: 3m
        alertname: VatkeepLinkCut
        exp_alerts:
          - exp_labels: { kernel: a, peer: cut, severity: warning }
            exp_annotations: { summary: a has work for cut and cannot reach it. }

  - name: a vat's alarm is one alert, whichever copy leads
    interval: 1m
    input_series:
      - { series: 'vatkeep_vat_alarms{kernel="a",instance="a1",vat="ledger"}', values: 2 2 stale }
      - { series: 'vatkeep_vat_alarms{kernel="a",instance="a2",vat="ledger"}', values: _ _ 2x3 }
    alert_rule_test:
      - eval_time: 3m
        alertname: VatkeepVatAlarm
        exp_alerts:
          - exp_labels: { kernel: a, vat: ledger, severity: critical }
            exp_annotations: { summary: Vat ledger on a has raised an alarm. `vatkeep check` shows it. }

  - name: a disk that stays hung stays an alert
    interval: 1m
    input_series:
      - { series: 'vatkeep_disk_errors_total{kernel="a",instance="a2"}', values: 0 1x30 }
      - { series: 'vatkeep_disk_failing{kernel="a",instance="a2"}', values: 0 1x30 }
    alert_rule_test:
      - eval_time: 20m
        alertname: VatkeepDiskFailing
        exp_alerts:
          - exp_labels: { kernel: a, instance: a2, severity: critical }
            exp_annotations: { summary: "The disk of a2 is full, failing or hung." }

  - name: slow calls are an alert, unless their method is meant to wait
    interval: 1m
    input_series:
      - { series: 'vatkeep_call_wait_seconds_bucket{kernel="a",vat="escrow",method="settle",le="0.5"}', values: 0+95x20 }
      - { series: 'vatkeep_call_wait_seconds_bucket{kernel="a",vat="escrow",method="settle",le="1"}', values: 0+100x20 }
      - { series: 'vatkeep_call_wait_seconds_bucket{kernel="a",vat="escrow",method="settle",le="+Inf"}', values: 0+100x20 }
      - { series: 'vatkeep_call_wait_seconds_bucket{kernel="a",vat="escrow",method="status",le="0.5"}', values: 0+100x20 }
      - { series: 'vatkeep_call_wait_seconds_bucket{kernel="a",vat="escrow",method="status",le="+Inf"}', values: 0+100x20 }
      - { series: 'vatkeep_call_wait_seconds_bucket{kernel="a",vat="escrow",method="follow",le="1"}', values: 0x20 }
      - { series: 'vatkeep_call_wait_seconds_bucket{kernel="a",vat="escrow",method="follow",le="+Inf"}', values: 0+100x20 }
      - { series: 'vatkeep_call_wait_seconds_bucket{kernel="a",vat="questions",method="next",le="1"}', values: 0x20 }
      - { series: 'vatkeep_call_wait_seconds_bucket{kernel="a",vat="questions",method="next",le="+Inf"}', values: 0+100x20 }
      - { series: 'vatkeep_call_wait_seconds_bucket{kernel="a",vat="bank",method="payment",le="1"}', values: 0x20 }
      - { series: 'vatkeep_call_wait_seconds_bucket{kernel="a",vat="bank",method="payment",le="+Inf"}', values: 0+100x20 }
      - { series: 'vatkeep_call_wait_seconds_bucket{kernel="a",vat="escrow",method="file_outcomes",le="1"}', values: 0x20 }
      - { series: 'vatkeep_call_wait_seconds_bucket{kernel="a",vat="escrow",method="file_outcomes",le="+Inf"}', values: 0+100x20 }
      - { series: 'vatkeep_call_wait_seconds_bucket{kernel="a",le="1"}', values: 0x20 }
      - { series: 'vatkeep_call_wait_seconds_bucket{kernel="a",le="+Inf"}', values: 0+100x20 }
    alert_rule_test:
      - eval_time: 15m
        alertname: VatkeepSlowCalls
        exp_alerts:
          - exp_labels: { kernel: a, vat: escrow, method: settle, severity: warning }
            exp_annotations: { summary: One call in a hundred to escrow.settle on a takes over 0.5 s. }
          - exp_labels: { kernel: a, severity: warning }
            exp_annotations: { summary: One call in a hundred on a takes over 0.5 s. }

  - name: a certificate that is due is an alert at its own copy
    interval: 1m
    input_series:
      - { series: 'vatkeep_client_certificate_expiring{kernel="a",instance="a1"}', values: 0x5 }
      - { series: 'vatkeep_client_certificate_expiring{kernel="a",instance="a2"}', values: 1x5 }
    alert_rule_test:
      - eval_time: 1m
        alertname: VatkeepCertificateExpiring
        exp_alerts:
          - exp_labels: { kernel: a, instance: a2, severity: warning }
            exp_annotations: { summary: "The clients' certificate of a2 is about to expire, or has." }

  - name: outboxes are half full together, or one is by its own limit
    interval: 1m
    input_series:
      - { series: 'vatkeep_outbox_percent{kernel="a"}', values: 50x5 }
      - { series: 'vatkeep_peer_outbox_percent{kernel="a",peer="b"}', values: 4x5 }
      - { series: 'vatkeep_outbox_percent{kernel="b"}', values: 49x5 }
      - { series: 'vatkeep_peer_outbox_percent{kernel="b",peer="a"}', values: 49x5 }
      - { series: 'vatkeep_outbox_percent{kernel="c"}', values: 1x5 }
      - { series: 'vatkeep_peer_outbox_percent{kernel="c",peer="a"}', values: 50x5 }
    alert_rule_test:
      - eval_time: 1m
        alertname: VatkeepOutboxHalfFull
        exp_alerts:
          - exp_labels: { kernel: a, severity: critical }
            exp_annotations: { summary: "The outboxes of a are half full. When they are full, new calls are refused." }
          - exp_labels: { kernel: c, severity: critical }
            exp_annotations: { summary: "The outboxes of c are half full. When they are full, new calls are refused." }

  - name: what a new leader finds before its first scrape is an alert for an hour, and what it inherits is none
    interval: 1m
    input_series:
      - { series: 'vatkeep_rows{kind="dead_letters",kernel="a",instance="a1"}', values: 2x101 stale }
      - { series: 'vatkeep_rows{kind="dead_letters",kernel="a",instance="a2"}', values: _x102 3x90 }
      - { series: 'vatkeep_rows{kind="dead_letters",kernel="b",instance="b1"}', values: 2x101 stale }
      - { series: 'vatkeep_rows{kind="dead_letters",kernel="b",instance="b2"}', values: _x102 2x90 }
      - { series: 'vatkeep_table_differences_total{kernel="a",instance="a1"}', values: 0x101 stale }
      - { series: 'vatkeep_table_differences_total{kernel="a",instance="a2"}', values: _x102 1x90 }
      - { series: 'vatkeep_table_differences_total{kernel="b",instance="b2"}', values: _x102 0x90 }
    alert_rule_test:
      - eval_time: 105m
        alertname: VatkeepNewDeadLetters
        exp_alerts:
          - exp_labels: { kernel: a, severity: critical }
            exp_annotations: { summary: Messages from a could not be delivered. Settlements may be in doubt. }
      - eval_time: 105m
        alertname: VatkeepTablesDiffered
        exp_alerts:
          - exp_labels: { kernel: a, severity: critical }
            exp_annotations: { summary: A table of a differed from its peer's. Run `vatkeep audit`. }
      - { eval_time: 170m, alertname: VatkeepNewDeadLetters, exp_alerts: [] }
      - { eval_time: 170m, alertname: VatkeepTablesDiffered, exp_alerts: [] }

  - name: a dead letter is new after an outage of hours, unless it was there before
    interval: 1m
    input_series:
      - { series: 'vatkeep_rows{kind="dead_letters",kernel="a",instance="a1"}', values: 0x70 stale _x120 1x90 }
      - { series: 'vatkeep_rows{kind="dead_letters",kernel="b",instance="b1"}', values: 1x70 stale _x120 1x90 }
    alert_rule_test:
      - eval_time: 195m
        alertname: VatkeepNewDeadLetters
        exp_alerts:
          - exp_labels: { kernel: a, severity: critical }
            exp_annotations: { summary: Messages from a could not be delivered. Settlements may be in doubt. }
      - { eval_time: 260m, alertname: VatkeepNewDeadLetters, exp_alerts: [] }
