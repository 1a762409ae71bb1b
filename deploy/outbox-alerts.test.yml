# Run with `promtool test rules outbox-alerts.test.yml`.
rule_files: [outbox-alerts.yml]
tests:
  - name: one working relay is enough, and its rows are alerted on
    interval: 1m
    input_series:
      - {series: 'up{job="outbox-dead", instance="a"}', values: 0x5}
      - {series: 'up{job="outbox-shop", instance="a"}', values: 0x5}
      - {series: 'up{job="outbox-shop", instance="b"}', values: 1x5}
      - {series: 'gavel_adapter_cluster_up{job="outbox-shop", instance="b"}', values: 1x5}
      - {series: 'gavel_adapter_database_up{job="outbox-shop", instance="b"}', values: 1x5}
      - {series: 'gavel_outbox_oldest_wait_seconds{job="outbox-shop", instance="b"}', values: 90x5}
      - {series: 'gavel_outbox_refused_rows{job="outbox-shop", instance="b"}', values: 1x5}
      - {series: 'gavel_outbox_in_doubt_rows{job="outbox-shop", instance="b"}', values: 1x5}
    promql_expr_test:
      - eval_time: 3m
        expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="GavelOutboxHasNoRelay", job="outbox-dead"}', value: 1}
          - {labels: '{alertname="GavelOutboxBehind", job="outbox-shop"}', value: 1}
          - {labels: '{alertname="GavelOutboxRowsRefused", job="outbox-shop"}', value: 1}
          - {labels: '{alertname="GavelOutboxRowsInDoubt", job="outbox-shop"}', value: 1}
