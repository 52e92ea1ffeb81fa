# promtool test rules deploy/alerts/vatkeep.test.yml
rule_files: [vatkeep.rules.yml]
tests:
  - name: a kernel is not ready only when none of its copies is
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
