# Prometheus alert rules for `gavel standby --http`. They take the standbys to be scraped by a job whose name starts
# with "standby". It must not start with "gavel", or alerts.yml would take them for replicas.
groups:
  - name: gavel-standby
    rules:
      - alert: GavelStandbyDown
        expr: up{job=~"standby.*"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The standby at {{ $labels.instance }} cannot be scraped"
          description: "If it is not running, its copy grows old. Start it."
          runbook_url: docs/operating/standby.md#its-copy-is-old

      - alert: GavelStandbyBehind
        expr: gavel_standby_age_seconds{job=~"standby.*"} > 10
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The copy of standby {{ $labels.standby }} is {{ $value | humanizeDuration }} old"
          description: "Losing the replicas now would lose that much work. Its log says why."
          runbook_url: docs/operating/standby.md#its-copy-is-old

      - alert: GavelStandbyDamaged
        expr: gavel_standby_damaged_pages > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} pages of standby {{ $labels.standby }} are damaged"
          description: "It has not managed to fetch them again. Check its disk."
          runbook_url: docs/operating/standby.md#its-copy-is-old

      - alert: GavelStandbyNotExporting
        expr: gavel_standby_export_age_seconds > 3600
        labels: {severity: warning}
        annotations:
          summary: "Standby {{ $labels.standby }} has exported nothing for {{ $value | humanizeDuration }}"
          description: "Its log says why. Look at the room under --export."
          runbook_url: docs/operating/standby.md#exports
