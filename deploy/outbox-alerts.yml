# Prometheus alert rules for `gavel outbox relay --http`. They take the relays of each database to be one scrape job,
# whose name starts with "outbox". It must not start with "gavel", or alerts.yml would take them for replicas.
groups:
  - name: gavel-outbox
    rules:
      - alert: GavelOutboxHasNoRelay
        expr: >-
          count by (job) (up{job=~"outbox.*"})
          unless max by (job) (gavel_adapter_cluster_up * gavel_adapter_database_up) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No relay of {{ $labels.job }} reaches both its database and the cluster"
          description: "Rows wait, and none is lost. Start a relay, or read its log."
          runbook_url: docs/guides/outbox.md#running-it

      - alert: GavelOutboxBehind
        expr: max by (job) (gavel_outbox_oldest_wait_seconds and gavel_adapter_database_up == 1) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A row of {{ $labels.job }} has waited for {{ $value | humanizeDuration }}"
          description: "Its `error` in gavel.outbox says why, as does the relay's log."
          runbook_url: docs/guides/outbox.md#what-becomes-of-a-row

      - alert: GavelOutboxRowsRefused
        expr: max by (job) (gavel_outbox_refused_rows and gavel_adapter_database_up == 1) > 0
        labels: {severity: warning}
        annotations:
          summary: "The cluster has refused {{ $value }} rows of {{ $labels.job }} for good"
          description: "Their transactions committed. Mend the cause and resend them, or delete them."
          runbook_url: docs/guides/outbox.md#what-becomes-of-a-row

      - alert: GavelOutboxRowsInDoubt
        expr: max by (job) (gavel_outbox_in_doubt_rows and gavel_adapter_database_up == 1) > 0
        labels: {severity: warning}
        annotations:
          summary: "A restore has left {{ $value }} rows of {{ $labels.job }} in doubt"
          description: "Their jobs may or may not have run. Resend or delete each."
          runbook_url: docs/guides/outbox.md#after-a-restore
