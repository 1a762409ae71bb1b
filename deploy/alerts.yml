# Prometheus alert rules for Gavel. docs/operating/monitoring.md says how to scrape it.
# They take each cluster to be one scrape job, whose name starts with "gavel", and its gateways to have role="gateway".
# To make each runbook_url a link, put the address of your copy of the repository before it.
groups:
  - name: gavel-cluster
    rules:
      - alert: GavelNotTakingWrites
        # The second part holds when no replica can be scraped at all.
        expr: max by (job) (gavel_serving) == 0 or max by (job) (up{job=~"gavel.*", role!="gateway"}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.job }} is refusing writes"
          description: "`gavel cluster status` says why, and which replicas to start."
          runbook_url: docs/operating/runbooks/writes-refused.md

      - alert: GavelReplicaDown
        expr: up{job=~"gavel.*", role!="gateway"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"
          description: "Start it again. If its machine is gone, use `gavel cluster replace`."
          runbook_url: docs/operating/runbooks/replica-down.md

      - alert: GavelOneFailureFromStopping
        expr: max by (job) (gavel_spare_replicas) == 0 and max by (job) (gavel_voting_replicas) > 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.job }} will stop taking writes if it loses another replica"
          description: "Restart no replica until the missing ones are back. `gavel cluster status` names them."
          runbook_url: docs/operating/runbooks/replica-down.md

      - alert: GavelZoneHoldsMajority
        expr: max by (job) (gavel_critical_zones) > 0
        # Replacing a replica can tip the balance for a while.
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} will stop taking writes if it loses one zone"
          description: "`gavel cluster status` names the zone. Move replicas until every zone has under half of them."
          runbook_url: docs/operating/runbooks/zone-holds-a-majority.md

      - alert: GavelMixedVersions
        expr: max by (job) (gavel_releases) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has run several releases for an hour"
          description: "`gavel cluster status` says who runs which. Finish the rolling upgrade, or roll it back."
          runbook_url: docs/operating/runbooks/rolling-upgrade.md

      - alert: GavelUpgradeUnfinished
        expr: min by (job) (gavel_newest_cluster_version) > max by (job) (gavel_cluster_version)
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has run a new release for a day with its new features off"
          description: "Once you will not roll back, run `gavel cluster upgrade`."
          runbook_url: docs/operating/runbooks/rolling-upgrade.md

      - alert: GavelReplicaNotServing
        expr: gavel_serving == 0 and on (job) max by (job) (gavel_serving) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running, but refuses requests"
          description: "It is catching up, cut off, or unsure of its disk. `gavel cluster status` says which."
          runbook_url: docs/operating/runbooks/replica-down.md

      - alert: GavelReplicaLagging
        expr: gavel_lag_seconds > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind"
          description: "Compare its disk, processor and network with the others'."
          runbook_url: docs/operating/runbooks/slow-or-overloaded.md

      - alert: GavelFrequentElections
        expr: max by (job) (increase(gavel_elections_total[15m])) > 6
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} keeps changing its leader"
          description: "`gavel cluster epochs` lists the leaders, and each one's log says why it went."
          runbook_url: docs/operating/runbooks/slow-or-overloaded.md

  - name: gavel-gateways
    rules:
      - alert: GavelNoGatewayServing
        # If the replicas are not serving either, GavelNotTakingWrites says so.
        expr: |
          count by (job) (up{job=~"gavel.*", role="gateway"})
          and on (job) gavel_serving == 1
          unless on (job) gavel_gateway_serving{role="gateway"} == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The replicas of {{ $labels.job }} are serving, and none of its gateways is"
          description: "They are all down, or cannot reach the replicas. A gateway's log says why it has no link."
          runbook_url: docs/operating/runbooks/gateway-down.md

      - alert: GavelGatewayDown
        expr: up{job=~"gavel.*", role="gateway"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The gateway {{ $labels.instance }} cannot be scraped"
          description: "Start it again, or start another. Nothing has been lost, but the rest have less room to spare."
          runbook_url: docs/operating/runbooks/gateway-down.md

      - alert: GavelGatewayCutOff
        expr: gavel_gateway_serving{role="gateway"} == 0 and on (job) gavel_serving == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The gateway {{ $labels.instance }} reaches no replica that is serving"
          description: "Its log says whether the network, its token or its CA file is to blame."
          runbook_url: docs/operating/runbooks/gateway-down.md

      - alert: GavelGatewaySlow
        expr: avg_over_time(gavel_gateway_delay_seconds{role="gateway"}[2m]) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The gateway {{ $labels.instance }} delays its traffic by {{ $value | humanizeDuration }}"
          description: "Its processor or its network is full. If all the gateways are slow, add more."
          runbook_url: docs/operating/runbooks/gateway-down.md

      - alert: GavelConnectionsRunningOut
        expr: gavel_connections / gavel_connection_limit > 0.7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds {{ $value | humanizePercentage }} of the connections that it takes"
          description: "Add gateways. At its --max-connections, it turns newcomers away."
          runbook_url: docs/operating/runbooks/slow-or-overloaded.md

      - alert: GavelReplicasHoldTooManyStreams
        expr: sum by (job) (gavel_gateway_streams{role!="gateway"}) > 1000
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} streams are connected straight to the replicas of {{ $labels.job }}"
          description: "Run gateways, and give programs their addresses, so that a replica's failure moves no connection."
          runbook_url: docs/operating/runbooks/slow-or-overloaded.md

  - name: gavel-work
    rules:
      - alert: GavelTransactionsStuck
        expr: max by (job) (gavel_oldest_open_transaction_age_seconds and gavel_serving == 1) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A transaction has been open for {{ $value | humanizeDuration }}"
          description: "`gavel txn list --stuck` names the shards that it waits for."
          runbook_url: docs/operating/runbooks/work-is-stuck.md

      - alert: GavelShardStalled
        expr: max by (job, shard) (gavel_shard_stall_seconds and on (job, instance) gavel_serving == 1) > 30
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.shard }} has kept a transaction waiting for {{ $value | humanizeDuration }}"
          description: "Check that it is running, and can reach the replicas."
          runbook_url: docs/operating/runbooks/work-is-stuck.md

      - alert: GavelClusterLostWork
        expr: max by (job) (gavel_shards_ahead and gavel_serving == 1) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards hold work that the cluster has lost"
          description: "The replicas have gone back in time. Stop the callers, and keep the shards' data."
          runbook_url: docs/operating/runbooks/shard-ahead.md

      - alert: GavelShardQuarantined
        expr: max by (job) (gavel_shards_quarantined and gavel_serving == 1) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have data that does not match the cluster's"
          description: "`gavel cluster shards` names them. Start each on its current disk, or accept the loss."
          runbook_url: docs/operating/runbooks/quarantined-shard.md

      - alert: GavelSheddingLoad
        expr: sum by (job, code) (rate(gavel_refusals_total{code=~"overloaded|shard_unavailable"}[2m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} requests a second are refused as {{ $labels.code }}"
          description: "`gavel cluster status` quotes the reason."
          runbook_url: docs/operating/runbooks/slow-or-overloaded.md

      - alert: GavelCallsQueueing
        expr: max by (job) (min_over_time(gavel_gateway_queue_delay_seconds[2m])) > 0.5
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Calls wait {{ $value | humanizeDuration }} or more at a gateway"
          description: "Work is arriving as fast as the cluster can save it, or faster."
          runbook_url: docs/operating/runbooks/slow-or-overloaded.md

      - alert: GavelSlowDecisions
        expr: |
          histogram_quantile(0.99,
            sum by (job, le) (rate(gavel_request_duration_seconds_bucket{operation="transaction_decided"}[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One transaction in 100 takes {{ $value | humanizeDuration }} or more to decide"
          description: "If job_saved is slow too, look at the replicas. If not, look at the shards."
          runbook_url: docs/operating/runbooks/slow-or-overloaded.md

      - alert: GavelBacklogFilling
        expr: max by (job, kind) (gavel_backlog_bytes / ignoring (kind) group_left gavel_backlog_limit_bytes and on (job, instance) gavel_serving == 1) > 0.4
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Open {{ $labels.kind }} hold {{ $value | humanizePercentage }} of --backlog-mib"
          description: "A single queue is refused more at half. Add workers, or mend the shards that are behind."
          runbook_url: docs/operating/runbooks/work-is-stuck.md

      - alert: GavelShelfFilling
        expr: max by (job) (gavel_shelf_bytes / gavel_shelf_limit_bytes and on (job, instance) gavel_serving == 1) > 0.4
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Waiting jobs take {{ $value | humanizePercentage }} of --shelf-gib"
          description: "A single queue is refused more at half. Add workers, or raise the setting if the disks have room."
          runbook_url: docs/operating/runbooks/work-is-stuck.md

      - alert: GavelQueueHasNoWorkers
        expr: |
          max by (job, queue) (gavel_queue_ready_jobs and on (job, instance) gavel_serving == 1) > 0
          and max by (job, queue) (gavel_queue_workers and on (job, instance) gavel_serving == 1) == 0
          unless max by (job, queue) (gavel_queue_paused and on (job, instance) gavel_serving == 1) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} jobs wait in {{ $labels.queue }}, which no worker serves"
          description: "Start a worker for it, or check how its name is spelt."
          runbook_url: docs/operating/runbooks/work-is-stuck.md

      - alert: GavelJobsFailed
        expr: max by (job) (gavel_unresolved_jobs{state="failed"} and on (job, instance) gavel_serving == 1) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} jobs have failed for good"
          description: "Retry or dismiss each one: `gavel job list`."
          runbook_url: docs/operating/runbooks/work-is-stuck.md

      - alert: GavelJobsLost
        expr: max by (job) (gavel_unresolved_jobs{state="lost"} and on (job, instance) gavel_serving == 1) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} jobs are lost, and may or may not have run"
          description: "Retry or dismiss each one: `gavel job list --state lost`."
          runbook_url: docs/operating/runbooks/work-is-stuck.md

      - alert: GavelWorkersFailing
        expr: max by (job) (gavel_workers_failing and gavel_serving == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} workers are failing job after job"
          description: "`gavel queue workers` names them, with their last errors."
          runbook_url: docs/operating/runbooks/work-is-stuck.md

  - name: gavel-machines
    rules:
      - alert: GavelDiskFilling
        expr: |
          gavel_disk_free_bytes / gavel_disk_size_bytes < 0.1
          or (predict_linear(gavel_disk_free_bytes[1h], 6 * 3600) < 0 and gavel_disk_free_bytes / gavel_disk_size_bytes < 0.4)
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within six hours"
          description: "All replicas fill at the same rate. New work is refused once no majority has 5% or 4 GiB free."
          runbook_url: docs/operating/runbooks/full-disk.md

      - alert: GavelKeyFiltersFull
        expr: gavel_key_filter_bytes / gavel_key_filter_limit_bytes > 0.8 or gavel_keys_unfiltered > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The keys that {{ $labels.instance }} keeps for good are outgrowing --key-filter-mib"
          description: "Beyond it, each new key that carries no time costs disk reads. Raise it, or use UUIDv7 keys."
          runbook_url: docs/operating/runbooks/key-filters-full.md

      - alert: GavelKeysDamaged
        expr: gavel_key_pages_damaged > 0 or increase(gavel_key_pages_repaired_total[1h]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has damaged some finished keys"
          description: "They are fetched from another replica, if one that has them is up. Check the disk."
          runbook_url: docs/operating/runbooks/keys-damaged.md

      - alert: GavelWaitingJobsDamaged
        expr: gavel_shelf_pages_damaged > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has damaged pages of waiting jobs, and no replica has given a good copy"
          description: "Their queues start no job that is behind those pages."
          runbook_url: docs/operating/runbooks/waiting-jobs-damaged.md

      - alert: GavelSlowDisk
        expr: histogram_quantile(0.99, rate(gavel_log_sync_duration_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Syncs take {{ $value | humanizeDuration }} on {{ $labels.instance }}"
          description: "A leader whose disk stalls for a second steps down."
          runbook_url: docs/operating/runbooks/slow-or-overloaded.md

      - alert: GavelCoreSaturated
        expr: rate(gavel_core_cpu_seconds_total[5m]) > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The core's thread on {{ $labels.instance }} is {{ $value | humanizePercentage }} busy"
          description: "One thread applies everything, so more cores or replicas will not help. Send less, or use faster cores."
          runbook_url: docs/operating/runbooks/slow-or-overloaded.md

      - alert: GavelRunningOutOfFiles
        expr: process_open_fds{job=~"gavel.*"} / process_max_fds > 0.7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of its open files"
          description: "It must have room for the connections of a node that fails. Raise its limit."
          runbook_url: docs/operating/runbooks/slow-or-overloaded.md

      - alert: GavelCertificateExpiring
        expr: gavel_certificate_expiry_time_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} runs out in {{ $value | humanizeDuration }}"
          description: "Run `gavel certs renew`, and copy each node's folder to it."
          runbook_url: docs/operating/runbooks/certificate-expiring.md

      - alert: GavelCertificateAboutToExpire
        expr: gavel_certificate_expiry_time_seconds - time() < 3 * 86400
        labels: {severity: page}
        annotations:
          summary: "Nobody will be able to connect to {{ $labels.instance }} in {{ $value | humanizeDuration }}"
          description: "Run `gavel certs renew`, and copy each node's folder to it."
          runbook_url: docs/operating/runbooks/certificate-expiring.md
