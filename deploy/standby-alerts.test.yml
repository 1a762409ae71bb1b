# Run with `promtool test rules standby-alerts.test.yml`.
rule_files: [standby-alerts.yml]
evaluation_interval: 15s

tests:
  - name: a slow increment pages nobody, and a copy that stays old does
    interval: 15s
    input_series:
      - {series: 'gavel_standby_age_seconds{job="standby", standby="west"}', values: 1 12 1 1 15+15x12}
    promql_expr_test:
      - {eval_time: 2m, expr: 'count(ALERTS{alertstate="firing"})', exp_samples: []}
      - eval_time: 4m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="GavelStandbyBehind"}', value: 1}]

  - name: so do one that is down, one that has no copy, damage, and exports that have stopped
    interval: 1m
    input_series:
      - {series: 'up{job="standby", instance="east"}', values: 0x20}
      - {series: 'gavel_standby_age_seconds{job="standby", standby="west"}', values: Inf Inf Inf Inf}
      - {series: 'gavel_standby_damaged_pages{job="standby", standby="west"}', values: 1x20}
      - {series: 'gavel_standby_export_age_seconds{job="standby", standby="west"}', values: 3000+60x20}
    promql_expr_test:
      - {eval_time: 3m, expr: 'count(ALERTS{alertstate="firing"})', exp_samples: [{labels: '{}', value: 2}]}
      - {eval_time: 20m, expr: 'count(ALERTS{alertstate="firing"})', exp_samples: [{labels: '{}', value: 3}]}
