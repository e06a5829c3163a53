# Prometheus's alerts for a firm's peers that stay on. docs/guide/office.md says how to scrape them.
groups:
  - name: harborline
    rules:
      - alert: HarborlineDown
        expr: up{job="harborline"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Run `harborline doctor` there."

      - alert: HarborlineUnhealthy
        # An average, so that a log which moves only now and then still counts.
        expr: avg_over_time(harborline_healthy[2m]) < 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} sees a stalled log, has a failed disk or is revoked. `harborline status` says which."

      - alert: HarborlineNotServing
        expr: harborline_serving == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot answer for its shards. Run `harborline doctor` there."

      - alert: HarborlineWritesFailing
        expr: >
          sum without (result) (rate(harborline_writes_total{result=~"unknown|failed"}[5m]))
          / sum without (result) (rate(harborline_writes_total[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of the writes at {{ $labels.instance }} fail or end unknown. Look for an overload or a stall."

      - alert: HarborlineBookingsSlow
        expr: >
          histogram_quantile(0.99,
          sum without (result) (rate(harborline_request_seconds_bucket{route="POST /v1/appointments"}[5m]))) > 2
          or histogram_quantile(0.99,
          sum without (result) (rate(harborline_request_seconds_bucket{route="PUT /v1/loads/{load}/stops/{stop}"}[5m]))) > 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of appointments at {{ $labels.instance }} is over 2 s."

      - alert: HarborlineWebhookFailing
        expr: harborline_stalled_webhooks > 0 or ignoring (result) rate(harborline_webhook_attempts_total{result="failed"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A webhook of {{ $labels.instance }} has stopped or keeps failing, so later changes wait. `harborline webhook list` says why."

      - alert: HarborlineArchiveWeak
        expr: harborline_archive_weakest_places < 100
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "A vault of the archive has under 100 sound places, and is lost below 50. Bring absent peers back, and retire none."

      - alert: HarborlineArchiveFragile
        expr: harborline_archive_fragile_vaults > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The loss of one peer's disk would lose part of the archive. Add peers, or bring absent ones back."

      - alert: HarborlineArchiveBehind
        expr: harborline_archive_overdue_epochs + harborline_archive_late_snapshots > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The archive has stopped or lags, so voters' disks grow. Run `harborline doctor` at each firm's office."

      - alert: HarborlineArchiveFailing
        expr: harborline_archive_failing > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot store its part of the archive. `harborline doctor` there says why."

      - alert: HarborlineArchiveNearlyFull
        expr: harborline_archive_bytes > 0.9 * harborline_archive_limit_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used nine-tenths of its room for the archive. Raise `archive_megabytes`."

      - alert: HarborlineRoomRunningOut
        expr: harborline_days_left < 30
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At the past week's rate, the {{ $labels.room }} of {{ $labels.instance }} lasts {{ $value }} more days."

      - alert: HarborlineListenerFailing
        expr: harborline_failing_listeners > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot open its TLS port or its Unix socket. `harborline doctor` there says why."

      - alert: HarborlineCertificateExpiring
        expr: harborline_certificate_seconds_left < 30 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} has under 30 days left. Renew it, or run `harborline https` again."

      - alert: HarborlineBudgetRunningOut
        # The budget refills all the time, so one that is used up stays just above 0.
        expr: predict_linear(harborline_budget_left_bytes[30m], 3600) < 65536
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "At this rate the broker's budget of space ends within an hour. Write less, or propose a larger budget."

      - alert: HarborlineUpgradeWaiting
        expr: harborline_newest_protocol > harborline_protocol
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The log has not switched to this program's protocol version. Each peer needs `harborline upgrade ready`."
