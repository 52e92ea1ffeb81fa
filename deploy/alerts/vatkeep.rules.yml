# Example Prometheus alerts. Scrape /metrics on the client port of every copy, as the job `vatkeep`, and give the
# copies of one kernel the same `kernel` label. docs/reference/operations.md says what to do about each alert.
groups:
  - name: vatkeep
    rules:
      - alert: VatkeepKernelNotReady
        expr: max by (kernel) (vatkeep_ready or 0 * up{job="vatkeep"}) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No copy of {{ $labels.kernel }} can run calls."

      - alert: VatkeepCopyDown
        expr: up{job="vatkeep"} == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down. Do not restart another copy of {{ $labels.kernel }} until it is back."

      - alert: VatkeepFenced
        expr: vatkeep_fenced == 1
        labels: { severity: critical }
        annotations:
          summary: "The store of {{ $labels.kernel }} has gone back in time, and it runs nothing."

      - alert: VatkeepDisputed
        expr: vatkeep_disputed == 1
        labels: { severity: critical }
        annotations:
          summary: "A member says that {{ $labels.kernel }} has been replaced. If it has, stop this process at once."

      - alert: VatkeepUrlsSuspended
        expr: vatkeep_urls_suspended == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.kernel }} was restored, and refuses its clients until `vatkeep url keep`."

      - alert: VatkeepLinkCut
        expr: vatkeep_peer_owed == 1 and vatkeep_peer_connected == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.kernel }} has work for {{ $labels.peer }} and cannot reach it."

      - alert: VatkeepOutboxHalfFull
        expr: vatkeep_outbox_percent >= 50 or max without (peer) (vatkeep_peer_outbox_percent) >= 50
        labels: { severity: critical }
        annotations:
          summary: "The outboxes of {{ $labels.kernel }} are half full. When they are full, new calls are refused."

      - alert: VatkeepRefusingClients
        expr: rate(vatkeep_client_busy_answers_total[5m]) > 0.01 * rate(vatkeep_client_answers_total[5m])
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.kernel }} is refusing over 1% of requests."

      - alert: VatkeepSlowCalls
        # Set the limit to what your payments need, and leave out any other method that is meant to wait.
        expr: >
          histogram_quantile(0.99,
            sum by (kernel, vat, method, le) (
              rate(vatkeep_call_wait_seconds_bucket{method!~"follow|next|payment|file_outcomes"}[5m]))) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "One call in a hundred{{ with $labels.method }} to {{ $labels.vat }}.{{ . }}{{ end }} on {{ $labels.kernel }} takes over 0.5 s."

      - alert: VatkeepCertificateExpiring
        expr: vatkeep_client_certificate_expiring == 1
        labels: { severity: warning }
        annotations:
          summary: "The clients' certificate of {{ $labels.instance }} is about to expire, or has."

      - alert: VatkeepNewDeadLetters
        # Only the copy that leads has the series, so a failover begins a new one. A kernel may also have been down
        # for the whole hour, so the last count before that is compared too.
        expr: >
          max by (kernel) (vatkeep_rows{kind="dead_letters"})
            > min by (kernel) (min_over_time(vatkeep_rows{kind="dead_letters"}[1h]))
          or (max by (kernel) (vatkeep_rows{kind="dead_letters"}) > 0
            unless max by (kernel) (vatkeep_rows{kind="dead_letters"})
              <= last_over_time((max by (kernel) (vatkeep_rows{kind="dead_letters"}))[1d:1m] offset 1h))
        labels: { severity: critical }
        annotations:
          summary: "Messages from {{ $labels.kernel }} could not be delivered. Settlements may be in doubt."

      - alert: VatkeepTrappedCalls
        expr: vatkeep_rows{kind="trapped_calls"} > 0
        labels: { severity: critical }
        annotations:
          summary: "A suspended call on {{ $labels.kernel }} has trapped, and waits for an operator."

      - alert: VatkeepVatAlarm
        expr: max by (kernel, vat) (vatkeep_vat_alarms) > 0
        labels: { severity: critical }
        annotations:
          summary: "Vat {{ $labels.vat }} on {{ $labels.kernel }} has raised an alarm. `vatkeep check` shows it."

      - alert: VatkeepTablesDiffered
        # Tables are compared as soon as a kernel starts, so the count may be above zero at its first scrape.
        expr: >
          max by (kernel) (increase(vatkeep_table_differences_total[1h]) > 0
            or (vatkeep_table_differences_total > 0 unless vatkeep_table_differences_total offset 1h))
        labels: { severity: critical }
        annotations:
          summary: "A table of {{ $labels.kernel }} differed from its peer's. Run `vatkeep audit`."

      - alert: VatkeepDiskFailing
        expr: increase(vatkeep_disk_errors_total[10m]) > 0 or vatkeep_disk_failing > 0
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, failing or hung."

      - alert: VatkeepArchiveBehind
        expr: vatkeep_archive_lag_seconds > 2 or vatkeep_archive_failing > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The archive of {{ $labels.instance }} is behind, or cannot be used."

      - alert: VatkeepSlowSyncs
        expr: histogram_quantile(0.99, rate(vatkeep_sync_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "One sync in a hundred on {{ $labels.instance }} takes over 50 ms."

      - alert: VatkeepAlarm
        expr: vatkeep_alarms > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has raised an alarm. `vatkeep check` shows it."
