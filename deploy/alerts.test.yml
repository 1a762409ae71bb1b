# Run with `promtool test rules deploy/alerts.test.yml`.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: an election pages nobody, and a lost majority does
    interval: 15s
    input_series:
      - {series: 'gavel_serving{job="gavel", instance="a"}', values: 1 0 1 1 0x10}
      - {series: 'up{job="gavel", instance="a"}', values: 1x14}
    promql_expr_test:
      - {eval_time: 45s, expr: 'count(ALERTS{alertstate="firing"})', exp_samples: []}
      - eval_time: 2m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="GavelNotTakingWrites"}', value: 1}]

  - name: a zone that every majority needs warns, once that has lasted
    interval: 1m
    input_series:
      - {series: 'gavel_critical_zones{job="gavel", instance="a"}', values: 1x40}
    promql_expr_test:
      - {eval_time: 20m, expr: 'count(ALERTS{alertstate="firing"})', exp_samples: []}
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="GavelZoneHoldsMajority"}', value: 1}]

  - name: a rolling upgrade is warned of only once it stays mixed, or is never finished
    interval: 1m
    input_series:
      - {series: 'gavel_releases{job="gavel", instance="a"}', values: 2x90 1x1500}
      - {series: 'gavel_cluster_version{job="gavel", instance="a"}', values: 5x1560 6x30}
      - {series: 'gavel_newest_cluster_version{job="gavel", instance="a"}', values: 5x90 6x1500}
    promql_expr_test:
      - {eval_time: 50m, expr: 'count(ALERTS{alertstate="firing"})', exp_samples: []}
      - eval_time: 70m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="GavelMixedVersions"}', value: 1}]
      - eval_time: 1550m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="GavelUpgradeUnfinished"}', value: 1}]
      - {eval_time: 1580m, expr: 'count(ALERTS{alertstate="firing"})', exp_samples: []}

  - name: a cluster that is gone altogether pages
    interval: 15s
    input_series:
      - {series: 'up{job="gavel", instance="a"}', values: 0x10}
    promql_expr_test:
      - eval_time: 1m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="GavelNotTakingWrites"}', value: 1}]

  - name: a stalled shard is named once, and a replica that is behind is not believed
    interval: 15s
    input_series:
      - {series: 'gavel_serving{job="gavel", instance="a"}', values: 1x10}
      - {series: 'gavel_serving{job="gavel", instance="b"}', values: 1x10}
      - {series: 'gavel_serving{job="gavel", instance="c"}', values: 0x10}
      - {series: 'gavel_shard_stall_seconds{job="gavel", instance="a", shard="s1"}', values: 40x10}
      - {series: 'gavel_shard_stall_seconds{job="gavel", instance="b", shard="s1"}', values: 40x10}
      - {series: 'gavel_shard_stall_seconds{job="gavel", instance="c", shard="s2"}', values: 40x10}
    promql_expr_test:
      - eval_time: 2m
        expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="GavelShardStalled", shard="s1"}', value: 1}]

  - name: failed jobs warn until they are resolved, and a replica that is behind is not believed
    interval: 15s
    input_series:
      - {series: 'gavel_serving{job="gavel", instance="a"}', values: 1x8}
      - {series: 'gavel_serving{job="gavel", instance="b"}', values: 0x8}
      - {series: 'gavel_unresolved_jobs{job="gavel", instance="a", state="failed"}', values: 2x4 0x3}
      - {series: 'gavel_unresolved_jobs{job="gavel", instance="b", state="failed"}', values: 2x8}
    promql_expr_test:
      - eval_time: 1m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="GavelJobsFailed"}', value: 1}]
      - {eval_time: 2m, expr: 'count(ALERTS{alertstate="firing"})', exp_samples: []}

  - name: a certificate warns with 10 days left and pages with one, and a replica without any does neither
    interval: 15s
    input_series:
      - {series: 'gavel_serving{job="gavel", instance="a"}', values: 1x4}
      - {series: 'gavel_certificate_expiry_time_seconds{job="gavel", instance="a"}', values: 864000x4}
      - {series: 'gavel_certificate_expiry_time_seconds{job="gavel", instance="b"}', values: 86400x4}
      - {series: 'gavel_certificate_expiry_time_seconds{job="gavel", instance="c"}', values: Inf Inf Inf}
    promql_expr_test:
      - eval_time: 30s
        expr: count by (instance, severity) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{instance="a", severity="warning"}', value: 1}
          - {labels: '{instance="b", severity="warning"}', value: 1}
          - {labels: '{instance="b", severity="page"}', value: 1}

  - name: a dead gateway and a cut-off one each warn, and neither is taken for a replica
    interval: 15s
    input_series:
      - {series: 'gavel_serving{job="gavel", instance="a"}', values: 1x12}
      - {series: 'up{job="gavel", instance="g1", role="gateway"}', values: 0x12}
      - {series: 'up{job="gavel", instance="g2", role="gateway"}', values: 1x12}
      - {series: 'up{job="gavel", instance="g3", role="gateway"}', values: 1x12}
      - {series: 'gavel_gateway_serving{job="gavel", instance="g2", role="gateway"}', values: 0x12}
      - {series: 'gavel_gateway_serving{job="gavel", instance="g3", role="gateway"}', values: 1x12}
    promql_expr_test:
      - eval_time: 3m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="GavelGatewayDown", instance="g1"}', value: 1}
          - {labels: '{alertname="GavelGatewayCutOff", instance="g2"}', value: 1}

  - name: losing every gateway pages, although the replicas' own still serve
    interval: 15s
    input_series:
      - {series: 'gavel_serving{job="gavel", instance="a"}', values: 1x6}
      - {series: 'gavel_gateway_serving{job="gavel", instance="a"}', values: 1x6}
      - {series: 'up{job="gavel", instance="g1", role="gateway"}', values: 0x6}
    promql_expr_test:
      - eval_time: 1m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="GavelNoGatewayServing"}', value: 1}]

  - name: gateways that are up do not hide the loss of every replica, and are not blamed for it
    interval: 15s
    input_series:
      - {series: 'up{job="gavel", instance="a"}', values: 0x12}
      - {series: 'up{job="gavel", instance="g1", role="gateway"}', values: 1x12}
      - {series: 'gavel_gateway_serving{job="gavel", instance="g1", role="gateway"}', values: 0x12}
    promql_expr_test:
      - eval_time: 3m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="GavelNotTakingWrites"}', value: 1}
          - {labels: '{alertname="GavelReplicaDown"}', value: 1}

  - name: a slow gateway and a nearly full one warn, and so do replicas with too many streams, but not gateways
    interval: 1m
    input_series:
      - {series: 'gavel_gateway_delay_seconds{job="gavel", instance="g1", role="gateway"}', values: 0.05x40}
      - {series: 'gavel_gateway_delay_seconds{job="gavel", instance="g2", role="gateway"}', values: 0.001x40}
      - {series: 'gavel_connections{job="gavel", instance="g2", role="gateway"}', values: 15000x40}
      - {series: 'gavel_connection_limit{job="gavel", instance="g2", role="gateway"}', values: 16384x40}
      - {series: 'gavel_gateway_streams{job="gavel", instance="g2", role="gateway"}', values: 15000x40}
      - {series: 'gavel_gateway_streams{job="gavel-2", instance="a"}', values: 600x40}
      - {series: 'gavel_gateway_streams{job="gavel-2", instance="b"}', values: 600x40}
    promql_expr_test:
      - eval_time: 35m
        expr: count by (alertname, job, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="GavelGatewaySlow", job="gavel", instance="g1"}', value: 1}
          - {labels: '{alertname="GavelConnectionsRunningOut", job="gavel", instance="g2"}', value: 1}
          - {labels: '{alertname="GavelReplicasHoldTooManyStreams", job="gavel-2"}', value: 1}

  - name: filters warn before they are full, and a repaired page warns of its disk
    interval: 1m
    input_series:
      - {series: 'gavel_key_filter_bytes{job="gavel", instance="a"}', values: 90x15}
      - {series: 'gavel_key_filter_limit_bytes{job="gavel", instance="a"}', values: 100x15}
      - {series: 'gavel_key_pages_repaired_total{job="gavel", instance="a"}', values: 0 1x14}
    promql_expr_test:
      - eval_time: 12m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"GavelKey.*"})
        exp_samples:
          - {labels: '{alertname="GavelKeyFiltersFull"}', value: 1}
          - {labels: '{alertname="GavelKeysDamaged"}', value: 1}

  - name: a page of jobs that stays damaged raises an alert, and one that is mended does not
    interval: 1m
    input_series:
      - {series: 'gavel_shelf_pages_damaged{job="gavel", instance="a"}', values: 1x5}
      - {series: 'gavel_shelf_pages_damaged{job="gavel", instance="b"}', values: 1 0x4}
    promql_expr_test:
      - eval_time: 3m
        expr: count by (instance) (ALERTS{alertstate="firing", alertname="GavelWaitingJobsDamaged"})
        exp_samples:
          - {labels: '{instance="a"}', value: 1}

  - name: the shelf warns before any queue is refused
    interval: 1m
    input_series:
      - {series: 'gavel_shelf_bytes{job="gavel", instance="a"}', values: 45x5}
      - {series: 'gavel_serving{job="gavel", instance="a"}', values: 1x5}
      - {series: 'gavel_serving{job="off", instance="a"}', values: 1x5}
      - {series: 'gavel_shelf_limit_bytes{job="gavel", instance="a"}', values: 100x5}
      - {series: 'gavel_shelf_bytes{job="off", instance="a"}', values: 0x5}
      - {series: 'gavel_shelf_limit_bytes{job="off", instance="a"}', values: 0x5}
    promql_expr_test:
      - eval_time: 3m
        expr: count by (job) (ALERTS{alertstate="firing", alertname="GavelShelfFilling"})
        exp_samples:
          - {labels: '{job="gavel"}', value: 1}

  - name: a queue with jobs and no worker warns, unless it is paused, whatever a replica that is cut off says
    interval: 1m
    input_series:
      - {series: 'gavel_serving{job="gavel", instance="a"}', values: 1x10}
      - {series: 'gavel_serving{job="gavel", instance="b"}', values: 0x10}
      - {series: 'gavel_queue_workers{job="gavel", instance="b", queue="emial"}', values: 1x10}
      - {series: 'gavel_queue_paused{job="gavel", instance="b", queue="emial"}', values: 1x10}
      - {series: 'gavel_queue_ready_jobs{job="gavel", instance="b", queue="emptied"}', values: 1x10}
      - {series: 'gavel_queue_workers{job="gavel", instance="b", queue="emptied"}', values: 0x10}
      - {series: 'gavel_queue_ready_jobs{job="gavel", instance="a", queue="emial"}', values: 1x10}
      - {series: 'gavel_queue_workers{job="gavel", instance="a", queue="emial"}', values: 0x10}
      - {series: 'gavel_queue_paused{job="gavel", instance="a", queue="emial"}', values: 0x10}
      - {series: 'gavel_queue_ready_jobs{job="gavel", instance="a", queue="email"}', values: 9x10}
      - {series: 'gavel_queue_workers{job="gavel", instance="a", queue="email"}', values: 2x10}
      - {series: 'gavel_queue_paused{job="gavel", instance="a", queue="email"}', values: 0x10}
      - {series: 'gavel_queue_ready_jobs{job="gavel", instance="a", queue="held"}', values: 9x10}
      - {series: 'gavel_queue_workers{job="gavel", instance="a", queue="held"}', values: 0x10}
      - {series: 'gavel_queue_paused{job="gavel", instance="a", queue="held"}', values: 1x10}
    promql_expr_test:
      - eval_time: 8m
        expr: count by (alertname, queue) (ALERTS{alertstate="firing", alertname=~"GavelQueue.*"})
        exp_samples:
          - {labels: '{alertname="GavelQueueHasNoWorkers", queue="emial"}', value: 1}
