# Journal

How Gavel came to be as it is: each problem, what was tried, the numbers, and the wrong guesses.
Entries describe the code as it was when they were written. Those that speak of *fronts* are from before
[gateways](decisions/gateways.md). The commits between releases 0.3.0 and 0.4.0 [are lost](runs/the-lost-commits.md).

`scripts/index-journal` writes this page, so do not edit it. To mark a decision as outdated, begin its first paragraph
with `*Superseded` or `*Partly superseded`, and link to what replaced it.

## Decisions

| decision | status |
| --- | --- |
| [A lab that leaves the cores to Gavel](decisions/a-cheap-lab.md) | current |
| [A hundred machines](decisions/a-hundred-machines.md) | partly superseded |
| [A lane for bulk data, within the one connection](decisions/a-lane-for-bulk-data.md) | current |
| [The witness lasts by default, and a stopping replica leaves no mark with its peers](decisions/a-lasting-witness-by-default.md) | current |
| [A second clock in a backup](decisions/a-second-clock-in-a-backup.md) | current |
| [A shorter failure timeout under load, and keepalives](decisions/a-shorter-timeout-under-load.md) | current |
| [A standby](decisions/a-standby.md) | current |
| [A thin leader: votes, reads and time all go through the log](decisions/a-thin-leader.md) | current |
| [A thread for Rust workers' sessions](decisions/a-thread-for-sessions.md) | current |
| [The promise check's timetable waits for whatever is late](decisions/a-timetable-that-waits.md) | current |
| [A transaction's origin](decisions/a-transactions-origin.md) | current |
| [A try owns its connections, in Python](decisions/a-try-owns-its-connections.md) | current |
| [`--accept-data-loss` names one loss](decisions/accepting-one-loss.md) | current |
| [An outage in a crowd](decisions/an-outage-in-a-crowd.md) | partly superseded |
| [How a relay knows that a job is its row's own](decisions/an-outbox-row-owns-its-job.md) | current |
| [The archive as the replica's store of keys](decisions/archive-in-the-replica.md) | current |
| [The archive: finished keys in blocks that are the same on every replica](decisions/archive.md) | current |
| [Auditing the state](decisions/auditing-the-state.md) | current |
| [Backup and restore](decisions/backup-and-restore.md) | partly superseded |
| [Batches, and what the SDKs cost](decisions/batches.md) | current |
| [One entry must not be able to stop the cluster](decisions/bounded-entries.md) | current |
| [Bounding a group's growth](decisions/bounding-growth.md) | current |
| [Bounds: what one bad neighbour can take](decisions/bounds.md) | current |
| [Branches on MySQL](decisions/branches-on-mysql.md) | current |
| [Branches: the submission is the decision, and the caller commits in order](decisions/branches.md) | current |
| [Catching up](decisions/catching-up.md) | current |
| [A change's id is remembered as a key is](decisions/changes-are-remembered-as-keys.md) | current |
| [Changing the group](decisions/changing-the-group.md) | current |
| [What it costs to check a request](decisions/checking-a-request.md) | current |
| [Checking keys, limits and schedules on a real cluster](decisions/checking-job-controls.md) | current |
| [What clients, shards and workers cost](decisions/client-cost.md) | current |
| [A restored cluster is closed until it is reopened](decisions/closed-after-a-restore.md) | current |
| [Compressing entries](decisions/compressing-entries.md) | current |
| [Congestion control](decisions/congestion-control.md) | current |
| [In containers, a script founds the cluster, and no pod that serves can](decisions/containers.md) | current |
| [The lab sets cores aside](decisions/cores-set-aside.md) | current |
| [Three narrower rules for crowds](decisions/crowds-tokens-and-leases.md) | current |
| [As few event loops as keep up, and fewer hand-offs](decisions/event-loops.md) | current |
| [Failures by error, and what the console can show of an order](decisions/failures-by-error.md) | current |
| [Fencing](decisions/fencing.md) | current |
| [What makes two requests the same](decisions/fingerprints.md) | current |
| [fjall or RocksDB for the finished keys](decisions/fjall-or-rocksdb.md) | current |
| [The gateway passes bytes; lanes were built, and lost](decisions/gateway-bytes-and-lanes.md) | current |
| [Gateways: the first attempt](decisions/gateways-first-attempt.md) | superseded |
| [Gateways](decisions/gateways.md) | current |
| [Larger batches under a heavy load, and one unit for each crate](decisions/heavy-loads.md) | current |
| [How workers end attempts](decisions/how-workers-end-attempts.md) | current |
| [Workers over HTTP](decisions/http-workers.md) | current |
| [Ignoring dials](decisions/ignoring-dials.md) | superseded |
| [The Java SDK](decisions/java-sdk.md) | current |
| [Keeping less log](decisions/keeping-less-log.md) | current |
| [Keeping supervisors between attempts](decisions/keeping-supervisors.md) | current |
| [Idempotency keys](decisions/keys.md) | current |
| [The lab across machines](decisions/lab-across-machines.md) | current |
| [The lab: how to record a history that can be believed](decisions/lab-design.md) | current |
| [A lean applying thread](decisions/lean-applier.md) | current |
| [What the replicas' loops cost, and how little of it would go](decisions/lean-edges.md) | current |
| [Learning addresses](decisions/learning-addresses.md) | partly superseded |
| [A MySQL shard and a TypeScript SDK were left out of 0.2.0](decisions/left-out-of-0-2-0.md) | current |
| [Losing a region](decisions/losing-a-region.md) | current |
| [Naming histories](decisions/naming-histories.md) | current |
| [Naps, and three trials that gained nothing](decisions/napping.md) | current |
| [Nothing is dropped at the edge](decisions/nothing-is-dropped-at-the-edge.md) | current |
| [`--now` is no second clock](decisions/now-is-no-second-clock.md) | current |
| [Old and empty disks](decisions/old-disks.md) | current |
| [One control loop for overload](decisions/one-control-loop.md) | current |
| [One outlier detector, and followers that depose a slow leader](decisions/one-outlier-detector.md) | current |
| [One sync for each write](decisions/one-sync.md) | current |
| [One table decides what becomes of an attempt](decisions/one-table-for-attempts.md) | current |
| [Opening format 4](decisions/opening-format-4.md) | current |
| [Operating gateways](decisions/operating-gateways.md) | current |
| [Order by key, queues' limits and `run_at`](decisions/order-and-limits.md) | current |
| [An outbox in PostgreSQL](decisions/outbox.md) | current |
| [Overload](decisions/overload.md) | partly superseded |
| [Overloads that end, and that do not lower the rate](decisions/overloads-that-end.md) | partly superseded |
| [Pacing the shelf](decisions/pacing-the-shelf.md) | current |
| [A gateway that moves in vain moves less](decisions/patience-with-homes.md) | current |
| [The PostgreSQL shard: poolers, silent servers and passing errors](decisions/postgres-connections-and-conflicts.md) | current |
| [Three defaults of the PostgreSQL adapter](decisions/postgres-safe-defaults.md) | current |
| [The PostgreSQL shard](decisions/postgres.md) | current |
| [Each prepare names its transaction's shards](decisions/prepares-name-their-shards.md) | current |
| [Proving that a prepare is replicated](decisions/proving-a-prepare.md) | current |
| [Python's calls where gRPC cannot run](decisions/python-calls-where-grpc-cannot-run.md) | current |
| [A Python worker's session shares nothing with its handlers](decisions/python-session-apart-from-handlers.md) | current |
| [What a Python handler's value means](decisions/python-what-a-handlers-value-means.md) | current |
| [Raising the cluster version](decisions/raising-the-cluster-version.md) | current |
| [Remembering what each replica has stored](decisions/remembering-what-each-replica-stored.md) | current |
| [Stuck transactions, and removing a shard](decisions/removing-a-shard.md) | current |
| [A retry budget that binds](decisions/retry-budget.md) | partly superseded |
| [Room on full disks](decisions/room-on-full-disks.md) | current |
| [Running a queue from outside](decisions/running-a-queue-from-outside.md) | current |
| [Rust calls a handler only when a thread is free](decisions/rust-calls-a-handler-when-a-thread-is-free.md) | current |
| [Schedules](decisions/schedules.md) | current |
| [SDKs for Python and Go](decisions/sdks.md) | current |
| [Security](decisions/security.md) | current |
| [Seeing into a cluster without slowing it](decisions/seeing.md) | current |
| [Sending the log](decisions/sending-the-log.md) | current |
| [One list of settings](decisions/settings.md) | current |
| [Telling that a shard and the cluster have the same past](decisions/shard-receipts.md) | current |
| [A shard's storage](decisions/shard-storage.md) | current |
| [The simulator's blind spots](decisions/simulator-blind-spots.md) | current |
| [Spacing entries by time](decisions/spacing-entries.md) | current |
| [Spreading shards, workers and clients over the replicas](decisions/spreading-participants.md) | current |
| [The state's layout](decisions/state-layout.md) | current |
| [The released binary is linked statically with glibc](decisions/static-binary.md) | current |
| [An order of succession](decisions/succession.md) | current |
| [Carrying the peak through a failover](decisions/surviving-a-failover.md) | partly superseded |
| [Scheduling each test by itself](decisions/tests-as-jobs.md) | current |
| [Running the tests in lanes](decisions/tests-in-lanes.md) | current |
| [Following the bottleneck](decisions/the-bottleneck.md) | current |
| [Which jobs go on the shelf, and how they come back](decisions/the-shelf-in-the-state.md) | current |
| [The shelf on disk, and finding a job that moves](decisions/the-shelf-on-disk.md) | current |
| [When a program is done](decisions/the-shells-rule.md) | current |
| [A wide fleet's packets go round the HTTP/2 library](decisions/the-wide-fleets-packets.md) | current |
| [The SDKs' rules for gateways](decisions/thin-sdks.md) | current |
| [Calls, consensus and applying on threads of their own](decisions/three-threads.md) | current |
| [Carrying a trace](decisions/traces.md) | current |
| [Two trade-offs: where to connect, and how soon to give up on a replica](decisions/trade-offs.md) | current |
| [Trimming the hot path](decisions/trimming-the-hot-path.md) | current |
| [Trimming the state for many queues and deep backlogs](decisions/trimming-the-state.md) | current |
| [Truncation](decisions/truncation.md) | current |
| [Trusting only the original](decisions/trusting-only-the-original.md) | current |
| [Tying every file to the log](decisions/tying-files-to-the-log.md) | current |
| [The TypeScript SDK](decisions/typescript-sdk.md) | current |
| [Measuring against etcd](decisions/versus-etcd.md) | current |
| [Whose word is taken for a branch](decisions/vetting-branches.md) | current |
| [What a key's shape means](decisions/what-a-keys-shape-means.md) | current |
| [What becomes of a job](decisions/what-becomes-of-a-job.md) | current |
| [What surrounds a node cannot stop it](decisions/what-surrounds-a-node-cannot-stop-it.md) | current |
| [When Java encodes a payload](decisions/when-java-encodes-a-payload.md) | current |
| [An attempt ends when its worker says so, or is given up](decisions/who-ends-an-attempt.md) | current |
| [Writing the log](decisions/writing-the-log.md) | current |
| [Keeping traffic within zones](decisions/zones.md) | current |

## Runs

Measurements and checks, as they came.

- [450,000 a second, on separate machines](runs/450000-on-separate-machines.md)
- [A wide fleet, on separate machines](runs/a-wide-fleet-on-separate-machines.md)
- [Against 0.3.0, after the control loop](runs/against-0-3-0-after-the-control-loop.md)
- [Against 0.3.0, after the windows of work](runs/against-0-3-0-after-the-windows.md)
- [Against the baseline](runs/against-the-baseline.md)
- [The baseline](runs/baseline.md)
- [The release's runs on one machine](runs/benchmarks-release.md)
- [Every run on one machine: `11416dc`, and the baseline `a1ec60c`](runs/benchmarks.md)
- [Checks after the shelf, the job controls and the new election](runs/checks-after-the-shelf.md)
- [The clients and connectors after the fixes to 0.2.0](runs/clients-and-connectors-after-the-fixes.md)
- [The clients and connectors after the second fixes](runs/clients-and-connectors-after-the-second-fixes.md)
- [The clients and connectors after the third fixes](runs/clients-and-connectors-after-the-third-fixes.md)
- [The clients and connectors of 0.2.0 under faults](runs/clients-and-connectors-of-0-2-0.md)
- [What the fixes of 0.3.0 cost](runs/cost-of-0-3-0.md)
- [What the fixes of 8 January 2027 cost](runs/cost-of-closing-the-wrong-answers.md)
- [What the first fixes after 0.2.0 cost](runs/cost-of-the-first-fixes-after-0-2-0.md)
- [What the fixes cost, and how they did at full size](runs/cost-of-the-fixes.md)
- [What the second fixes after 0.2.0 cost](runs/cost-of-the-second-fixes-after-0-2-0.md)
- [Testing the fixes to disks, removals and tokens](runs/disks-removals-and-tokens.md)
- [Runs for the event loops](runs/event-loops.md)
- [Failover and capacity against 0.1.0](runs/failover-and-capacity-against-0-1-0.md)
- [Failover, millisecond by millisecond](runs/failover-timelines.md)
- [The figures of 0.2.0](runs/figures-of-0-2-0.md)
- [The figures of 0.4.0](runs/figures-of-0-4-0.md)
- [Five replicas on separate machines](runs/five-replicas-on-separate-machines.md)
- [Trying the fixes to PostgreSQL, backups and identity](runs/fixes-to-postgres-backups-and-identity.md)
- [Testing the fixes to the SDKs, the command line and keys at the edge](runs/fixes-to-the-sdks-and-the-edge.md)
- [Fresh seeds after the changes to old disks, restores, shards and jobs](runs/fresh-seeds-after-format-4.md)
- [The simulator and its planted bugs after the redesign](runs/fresh-seeds-after-the-redesign.md)
- [Fresh seeds before 0.3.0](runs/fresh-seeds-before-0-3-0.md)
- [20,000 fresh seeds before 0.2.0](runs/fresh-seeds-of-0-2-0.md)
- [Fresh seeds over the old-disk families](runs/fresh-seeds.md)
- [Gateways and clients after their fixes](runs/gateways-and-clients-after-their-fixes.md)
- [What the lab found when it first ran gateways](runs/gateways-in-the-lab.md)
- [Incidents for the kinds of bug that 0.2.0 had](runs/incidents-for-the-bugs-of-0-2-0.md)
- [Jobs through a rolling upgrade and a restore](runs/jobs-through-an-upgrade-and-a-restore.md)
- [The lab: what it found, and what it got wrong](runs/lab-findings.md)
- [Leads in the SDKs and the command line](runs/leads-in-the-sdks.md)
- [Three leads of lost work](runs/leads-of-lost-work.md)
- [Leads on the PostgreSQL shard and the outbox](runs/leads-on-the-postgres-shard.md)
- [Marking the open bugs](runs/marking-the-open-bugs.md)
- [Merging the fixes for wrong answers](runs/merging-the-fixes.md)
- [The tests, after the redesign was merged](runs/merging-the-redesign.md)
- [Mutating consensus before 0.2.0](runs/mutating-consensus-before-0-2-0.md)
- [Mutating elections, generations and rollback](runs/mutating-elections.md)
- [Mutation testing of consensus, the key store and the state machine](runs/mutation-testing.md)
- [Trying the runbooks](runs/operations.md)
- [The scripts that first showed the bugs](runs/original-scripts.md)
- [Runs for overloads and heavy loads](runs/overload-and-heavy-loads.md)
- [Performance before gateways](runs/performance-before-gateways.md)
- [The promise check after the redesign for speed](runs/promise-check-after-the-redesign.md)
- [The promise check before the redesign for speed](runs/promise-check-before-the-redesign.md)
- [The outside check of 0.2.0](runs/promise-check-of-0-2-0.md)
- [The outside check of attempts that workers end](runs/promise-check-of-attempts.md)
- [The outside check of branches and confirming takes](runs/promise-check-of-branches.md)
- [Every incident, on the redesign](runs/promise-check-of-every-incident.md)
- [The outside check on the shelf, the job controls and the new failover](runs/promise-check-of-the-job-queue.md)
- [The outside check on zones, tokens, missed ticks and a full shelf](runs/promise-check-of-zones-and-tokens.md)
- [The promise check on 1ceb87d, before the fixes to wrong answers](runs/promise-check-on-1ceb87d.md)
- [`faults` on 46f420c0, on a starved machine](runs/promise-check-on-46f420c0.md)
- [The promise check on the fixes to wrong answers](runs/promise-check-on-the-fixes.md)
- [Every run of the promise check](runs/promise-check-runs.md)
- [The promises, checked by someone who did not write the code](runs/promise-check.md)
- [The full load on separate machines](runs/real-machines.md)
- [Restores, runbooks and a secured cluster, on 0.2.0](runs/restores-and-runbooks-of-0-2-0.md)
- [What the simulator found once its tests were restored](runs/simulating-congestion.md)
- [What the simulator found](runs/simulator.md)
- [Faults that leave a machine slow, and what they cost today](runs/slow-faults.md)
- [Testing the core of 0.2.0](runs/testing-the-core-of-0-2-0.md)
- [Testing the first fixes after 0.2.0](runs/testing-the-first-fixes-after-0-2-0.md)
- [Tests without their fixes](runs/tests-without-their-fixes.md)
- [The core's record after the first fixes](runs/the-cores-record-after-the-first-fixes.md)
- [The core's record after the second fixes](runs/the-cores-record-after-the-second-fixes.md)
- [The core's record after the third fixes](runs/the-cores-record-after-the-third-fixes.md)
- [The last check of 0.3.0](runs/the-last-check-of-0-3-0.md)
- [The last check of 0.4.0](runs/the-last-check-of-0-4-0.md)
- [The log's path, change by change](runs/the-logs-path.md)
- [The commits between 0.3.0 and 0.4.0 are lost](runs/the-lost-commits.md)
- [The operator's tools after the second fixes](runs/the-operators-tools-after-the-second-fixes.md)
- [The operator's tools after the third fixes](runs/the-operators-tools-after-the-third-fixes.md)
- [The redesign against 0.1.0](runs/the-redesign-against-0-1-0.md)
- [The redesign, merged](runs/the-redesign-merged.md)
- [The release of 0.4.0: its fixtures and packages](runs/the-release-of-0-4-0.md)
- [The simulator on the merge of the shelf, schedules, the succession and zones](runs/the-simulator-on-the-merge.md)
- [Timing the queues' controls](runs/timing-the-queues-controls.md)
- [Runs while trimming the hot path](runs/trimming-the-hot-path.md)
- [Upgrades and restores after 0.2.0](runs/upgrades-and-restores-after-0-2-0.md)
- [What attempts and contexts cost](runs/what-attempts-and-contexts-cost.md)
- [Where the redesign spends its time](runs/where-the-redesign-spends-its-time.md)
- [Where the time goes in 0.3.0](runs/where-the-time-goes-in-0-3-0.md)
- [The wide fleet, a flood, a slow link and the storm](runs/wide-flood-and-storm.md)

## Reviews

Reviews of the code, and of tests that were changed.

- [An attack on the short log, compression, full disks and spreading](reviews/attack-on-the-log-and-spreading.md)
- [Attacks on the core's fourth fixes](reviews/attacks-on-the-cores-fourth-fixes.md)
- [Attacks on the fixes to storage and consensus](reviews/attacks-on-the-fixes-to-storage-and-consensus.md)
- [An attack on branches on MySQL](reviews/branches-on-mysql.md)
- [An attack on branches](reviews/branches.md)
- [Chains of retries, recorded changes, and the oldest version served](reviews/chains-changes-and-the-oldest-version.md)
- [Tests changed with the gateway itself](reviews/changed-tests-gateways-core.md)
- [Tests that changed with the rule for packets](reviews/changed-tests-gateways-fix.md)
- [Tests that changed when the lab gained gateways](reviews/changed-tests-gateways-lab2.md)
- [Tests changed while adding gateways' operations](reviews/changed-tests-gateways-ops.md)
- [Changed tests: the outside checker](reviews/changed-tests-gateways-promises.md)
- [Tests of the SDKs that changed with gateways](reviews/changed-tests-gateways-sdks.md)
- [Tests changed while putting gateways in the simulator](reviews/changed-tests-gateways-simulator.md)
- [Fault tests that were changed after failing](reviews/changed-tests.md)
- [Four changes to the outside check](reviews/changes-to-the-outside-check.md)
- [Checking the gateways from outside](reviews/checking-gateways.md)
- [An attack on confirming takes, reported lapses, the Welcome's invitation and slower sweeps](reviews/confirming-takes-lapses-and-sweeps.md)
- [Review of the succession, the server's threads, zones, and the rules for crowds](reviews/elections-threads-and-zones.md)
- [Trying to break the fixes to the state machine](reviews/fixes-to-the-state-machine.md)
- [The fixes to timeouts, restores, the SDKs and the outbox](reviews/fixes-to-timeouts-restores-and-the-outbox.md)
- [Two changes to seeds after they failed](reviews/full-queues-and-epoch-above-in-seeds.md)
- [An attack on the growing windows of work](reviews/growing-windows-of-work.md)
- [Holes in the archive, ripening pages and the order of due jobs](reviews/holes-in-the-archive-and-ripening-pages.md)
- [Attacks on how attempts end](reviews/how-attempts-end.md)
- [Review of workers over HTTP](reviews/http-workers.md)
- [An attack on the Java SDK](reviews/java-sdk.md)
- [Leads on bulk changes and resent calls](reviews/leads-on-bulk-changes-and-resent-calls.md)
- [Looser tests, made strict again](reviews/looser-tests-made-strict-again.md)
- [Review: losing a region](reviews/losing-a-region.md)
- [Review of the fixes for old disks, and of the upgrade from format 4](reviews/old-disks-and-the-upgrade.md)
- [Review of the outbox](reviews/outbox.md)
- [Attacks on PostgreSQL's defaults and the outbox's proof](reviews/postgres-defaults-and-the-outboxs-proof.md)
- [Checking the promises from outside](reviews/release-check.md)
- [A review of restores, reopening and keys](reviews/reopen.md)
- [An attack on `--now`, prepares' contexts, growth after a replacement, and receipts](reviews/restores-contexts-and-growth.md)
- [A review of bounded entries](reviews/review-of-bounded-entries.md)
- [A review of shortcuts, moving streams and the SDKs](reviews/review-of-catching-up.md)
- [Review of the changed tests](reviews/review-of-changed-tests.md)
- [Review of congestion control](reviews/review-of-congestion-control.md)
- [The gateway and the request handler under simulated faults](reviews/review-of-gateways.md)
- [A review of changing the group](reviews/review-of-membership.md)
- [Review of pacing and balance](reviews/review-of-pacing.md)
- [A review of backup and restore](reviews/review-of-restore.md)
- [Review of the changed checks](reviews/review-of-the-changed-checks.md)
- [A review of the standby](reviews/review-of-the-standby.md)
- [Review of rolling upgrades](reviews/rolling-upgrades.md)
- [Review of schedules, stuck transactions and the queues' controls](reviews/schedules-and-queue-controls.md)
- [Two tests that were changed after they failed](reviews/seeds-with-polling-workers-and-a-slower-fill.md)
- [Review of the shards' receipts, the PostgreSQL shard, and what surrounds a node](reviews/shards-and-edges.md)
- [Review of the state's rewrite, of two fixes, and of the SDKs' batches](reviews/state-and-batches.md)
- [Review of the runner that schedules each test](reviews/tests-as-jobs.md)
- [Tests that changed between a0f2cf02 and 89804475](reviews/tests-changed-before-0-3-0.md)
- [Tests that were changed with cluster version 7](reviews/tests-changed-with-version-7.md)
- [Tests that changed with cluster version 8](reviews/tests-changed-with-version-8.md)
- [Are nine changed tests as strict as they were?](reviews/tests-made-independent-of-speed.md)
- [Which test passes each bound](reviews/tests-of-the-bounds.md)
- [The tests that went with the old key store](reviews/tests-removed-with-the-key-store.md)
- [Tests that were eased, or checked nothing](reviews/tests-that-were-eased.md)
- [Review of the archive](reviews/the-archive.md)
- [An attack on the bypass, and on gathering](reviews/the-bypass.md)
- [Checks of the first fixes after 0.2.0](reviews/the-first-fixes-after-0-2-0.md)
- [The fixes to disks, removals and tokens](reviews/the-fixes-to-disks-removals-and-tokens.md)
- [The fixes to gateways, clients and connectors](reviews/the-fixes-to-gateways-and-clients.md)
- [Checks of the fourth fixes after 0.2.0](reviews/the-fourth-fixes-after-0-2-0.md)
- [An attack on the last fixes after 0.2.0](reviews/the-last-fixes-after-0-2-0.md)
- [The last fixes before 0.3.0](reviews/the-last-fixes-before-0-3-0.md)
- [An attack on the last fixes of 0.4.0](reviews/the-last-fixes-of-0-4-0.md)
- [The last fixes to the state machine, the connectors and the gateways](reviews/the-last-fixes-to-state-and-links.md)
- [An attack on the last wrong endings](reviews/the-last-wrong-endings.md)
- [The late fixes after 0.2.0, and the tests that changed with them](reviews/the-late-fixes-and-their-changed-tests.md)
- [Review: the ordered backlog](reviews/the-ordered-backlog.md)
- [Review of the Python worker](reviews/the-python-worker.md)
- [Checks of the second fixes after 0.2.0](reviews/the-second-fixes-after-0-2-0.md)
- [The shelf, and order by key](reviews/the-shelf-and-order-by-key.md)
- [Checks of the third fixes after 0.2.0](reviews/the-third-fixes-after-0-2-0.md)
- [The trimmed hot path, and the tests that changed with it](reviews/the-trimmed-hot-path.md)
- [Review: the three threads, and the log](reviews/three-threads-and-the-log.md)
- [A first user's review of the TypeScript SDK](reviews/typescript-sdk.md)
- [Review: what becomes of a job](reviews/what-becomes-of-a-job.md)
- [Review: lasting witnesses by default, the lane for bulk data, and the stop that waits](reviews/witnesses-and-the-bulk-lane.md)
- [An attack on workers that end their own attempts](reviews/workers-that-end-their-own-attempts.md)

## Bugs

Each with its cause, fix and test. The open ones are the [known issues](../docs/known-issues).

- [Under `gavel worker`, a background process failed a job that exited with 0](bugs/a-background-process-failed-the-job.md)
- [A backlog of refused calls outlasts a seed](bugs/a-backlog-outlasts-a-seed.md)
- [A backoff on full disks stopped its queue](bugs/a-backoff-on-full-disks-stopped-its-queue.md)
- [A backup straight after another was refused](bugs/a-backup-after-a-backup-was-refused.md)
- [A backup to a pipe wrote nothing](bugs/a-backup-to-a-pipe-writes-nothing.md)
- [A backup with one clock ran a delayed job again](bugs/a-backup-with-one-clock-reruns-a-job.md)
- [On a terminal, a bulk command began only after its count](bugs/a-bulk-command-began-after-its-count.md)
- [A bulk retry put small jobs before large ones](bugs/a-bulk-retry-put-small-jobs-before-large.md)
- [A bulk retry retried its own retries](bugs/a-bulk-retry-retried-its-own-retries.md)
- [A bulk retry took a job that had been dismissed meanwhile](bugs/a-bulk-retry-took-a-dismissed-job.md)
- [The lab's burst left only when all of it had been made](bugs/a-burst-left-only-when-it-was-whole.md)
- [A burst, or a cancellation, ran through the disks' reserve](bugs/a-burst-ran-through-the-reserve.md)
- [A healthy PostgreSQL shard passed for gone](bugs/a-busy-shard-passed-for-gone.md)
- [After an upgrade, a busy worker stayed under the old rules](bugs/a-busy-worker-was-not-invited.md)
- [A byte order mark retired a token key](bugs/a-byte-order-mark-retired-a-token-key.md)
- [A payload with a byte order mark was not JSON](bugs/a-byte-order-mark-was-not-json.md)
- [A caller that alone could reach a gateway heard no news of it](bugs/a-caller-that-alone-can-reach-a-gateway.md)
- [A cancellation beat an earlier result that there was no room to hold back](bugs/a-cancellation-beat-a-result-that-had-no-room.md)
- [A Python worker started jobs that had been cancelled seconds before](bugs/a-cancelled-python-job-starts.md)
- [A chain of backups, and a standby, mixed two histories](bugs/a-chain-and-a-standby-mixed-two-histories.md)
- [A chain broke when a retry with a timed key expired](bugs/a-chain-broke-when-a-timed-retry-expired.md)
- [A program was killed just after its transaction had committed](bugs/a-claim-stopped-a-handler-after-its-commit.md)
- [After a restore, a short cut sent a client back to the old cluster](bugs/a-client-went-back-to-the-old-cluster.md)
- [A take that was over was given a job, which was lost](bugs/a-closed-take-was-given-a-job.md)
- [A command waited for a stalled replica until its timeout](bugs/a-command-stays-with-a-stalled-replica.md)
- [A congested gateway slowed its workers' search](bugs/a-congested-gateway-slowed-its-workers-search.md)
- [A copied witness vouched for an old disk](bugs/a-copied-witness-vouched.md)
- [A copy of a schedule's put was new to the next release](bugs/a-copy-of-a-put-was-new-to-the-next-release.md)
- [A crowd passed the limit on embedded streams](bugs/a-crowd-passed-the-limit.md)
- [A gateway that was cut off passed for congested](bugs/a-cut-passes-for-congestion.md)
- [A damaged page cost more than its own keys](bugs/a-damaged-page-cost-more-than-its-keys.md)
- [A database that went back with both the cluster and its adapter was served](bugs/a-database-that-went-back-with-cluster-and-adapter.md)
- [A database that went back together with the cluster was served](bugs/a-database-that-went-back-with-the-cluster.md)
- [A dead run's claim unseated a sound replica](bugs/a-dead-claim-unseats-a-sound-replica.md)
- [A dead HTTP worker's last job was charged for its timeout](bugs/a-dead-pollers-last-job-was-charged.md)
- [A deferred line of two queues crawled](bugs/a-deferred-line-of-two-queues-crawled.md)
- [A deferred trigger ran as the adapter's role](bugs/a-deferred-trigger-ran-as-the-adapter.md)
- [A disk of unknown size was taken for full](bugs/a-disk-of-unknown-size-was-taken-for-full.md)
- [A job that was "dismissed" still ran](bugs/a-dismissed-job-still-ran.md)
- [A slow download held up a Python worker's heartbeats](bugs/a-download-held-up-heartbeats.md)
- [A due job was overtaken within its concurrency key](bugs/a-due-job-was-overtaken.md)
- [A dump that was restored under a running adapter went unnoticed](bugs/a-dump-restored-under-the-adapter.md)
- [A failed sync made a Go shard's file look damaged](bugs/a-failed-sync-made-a-go-shards-file-look-damaged.md)
- [In reserve mode, a failed try ran again behind a later one](bugs/a-failed-try-ran-again-out-of-turn.md)
- [A failing confirm kept a shard from all work after a restore](bugs/a-failing-confirm-kept-a-shard-from-reporting.md)
- [A completing transaction gave up in an outage](bugs/a-finish-gave-up-in-an-outage.md)
- [A first timed key under fast clocks got right keys refused](bugs/a-first-timed-key-moves-the-horizon.md)
- [A worker's flood of reports stopped its replica from serving](bugs/a-flood-of-reports.md)
- [Sorting the admission queue made a flood take more memory](bugs/a-flood-took-more-memory.md)
- [A transaction named the shard that had taken a forgotten one's place](bugs/a-forgotten-shards-name.md)
- [A reverted machine was not held to its last vote or acknowledgement](bugs/a-forgotten-vote-went-unnoticed.md)
- [A forked child that left its Python handler went on as the worker](bugs/a-forked-child-goes-on-as-the-worker.md)
- [A test's forked child used its parent's gRPC connection](bugs/a-forked-child-used-its-parents-grpc-connection.md)
- [A full cluster stayed shut after its keys had expired](bugs/a-full-cluster-stayed-shut.md)
- [A gateway kept returning to a home that could not forward](bugs/a-gateway-returned-to-a-bad-home.md)
- [A gateway that only greeted held a caller](bugs/a-gateway-that-only-greets-held-a-caller.md)
- [A gateway took large frames for a dead replica](bugs/a-gateway-took-large-frames-for-silence.md)
- [A gateway's failure times out a result that was in time](bugs/a-gateways-failure-times-out-a-result.md)
- [A Python handler with `yield` succeeded without running](bugs/a-generator-handler-succeeded-without-running.md)
- [A long greeting in pieces was never taken](bugs/a-greeting-in-pieces.md)
- [A hand-over does not allow for slow disks](bugs/a-hand-over-ignores-slow-disks.md)
- [A held key holds up other due jobs on a full disk](bugs/a-held-key-holds-up-due-jobs-on-a-full-disk.md)
- [A job and its completing transaction disagreed](bugs/a-job-and-its-completion-disagreed.md)
- [A job that 0.1.0 had retried by name ran again](bugs/a-job-that-0-1-0-retried-by-name-ran-again.md)
- [A job was charged for its neighbour's crash](bugs/a-job-was-charged-for-its-neighbours-crash.md)
- [A key from a fast clock ran again after a restore](bugs/a-key-from-a-fast-clock-runs-again.md)
- [A key that began with `-h` made a job succeed without its work](bugs/a-key-that-begins-with-a-hyphen.md)
- [A lagging replica called a reopened cluster closed](bugs/a-lagging-replica-called-a-reopened-cluster-closed.md)
- [A large job filled the leader's queue](bugs/a-large-job-filled-the-leaders-queue.md)
- [A large result over HTTP ran a finished job again](bugs/a-large-result-over-http-ran-the-job-again.md)
- [A lasting witness stopped a restored cluster](bugs/a-lasting-witness-stops-a-restore.md)
- [A late put revived a deleted schedule](bugs/a-late-put-revived-a-deleted-schedule.md)
- [A leader that awaited room kept leading](bugs/a-leader-that-awaited-room-kept-leading.md)
- [A leader that received no full packets kept leading](bugs/a-leader-that-received-no-full-packets.md)
- [A leader whose reads hung kept leading](bugs/a-leader-whose-reads-hung-kept-leading.md)
- [A result was refused if an HTTP lease ended just after the timeout](bugs/a-lease-that-ended-after-the-timeout-was-final.md)
- [A directory that was left made up a majority](bugs/a-left-directory-made-up-a-majority.md)
- [A witness that was left behind condemned a sound disk](bugs/a-left-witness-condemned-a-sound-disk.md)
- [On a limited queue, a last attempt or a suspect never started](bugs/a-limited-queue-starved-a-job.md)
- [A limited token completed another queue's job](bugs/a-limited-token-completed-a-shelved-job.md)
- [A limited viewer read another team's data in a shard's trouble](bugs/a-limited-viewer-read-a-shards-trouble.md)
- [A worker with a limited token was forbidden its own attempt](bugs/a-limited-worker-was-forbidden-its-own-attempt.md)
- [After a restore, one shard's list got every transaction refused for good](bugs/a-list-fills-the-backlog.md)
- [After a second restore, an honest shard's list stopped every replica](bugs/a-listed-part-had-a-branchs-number.md)
- [A live gateway moved to a drill](bugs/a-live-gateway-moves-to-a-drill.md)
- [A live HTTP worker's attempt ran on for a minute after its timeout](bugs/a-live-http-workers-timeout-waited.md)
- [A token file that was briefly empty failed sound jobs for good](bugs/a-local-fault-failed-jobs-for-good.md)
- [A thin leader's long message stopped all writes](bugs/a-long-message-stopped-all-writes.md)
- [A gateway that loses 30% of its packets can hold clients for over 5 s](bugs/a-lossy-gateway-holds-clients.md)
- [A mark broke the log's replay after damage](bugs/a-mark-broke-replay-after-damage.md)
- [A function's migration cut values, or aborted a sound transaction](bugs/a-migration-during-a-first-call.md)
- [A new leader dropped the heartbeats that came before it had applied its opening entry](bugs/a-new-leader-dropped-heartbeats.md)
- [A newcomer's queue stopped all writes](bugs/a-newcomers-queue-stopped-writes.md)
- [A nil pointer as an error ended a Go worker](bugs/a-nil-pointer-error-ended-a-go-worker.md)
- [A paused relay, or an open DELETE, stopped the outbox](bugs/a-paused-relay-or-an-open-delete-stopped-the-outbox.md)
- [After a power cut just after `replace`, the group waited for the removed replica](bugs/a-power-cut-after-a-replace.md)
- [A Python spec that was made with a generator committed without its parts](bugs/a-python-spec-lost-its-parts.md)
- [A Python worker failed or lost jobs that it should have handed back](bugs/a-python-worker-did-not-hand-back.md)
- [A Python worker whose queues were an enum did not start](bugs/a-python-workers-own-types.md)
- [A queue's name was split at its commas](bugs/a-queue-was-split-at-its-commas.md)
- [A rate idled the workers that its queue shared, or was far from reached](bugs/a-rate-wasted-shared-workers.md)
- [A read error in the log stopped every start](bugs/a-read-error-stopped-every-start.md)
- [A read-only MySQL still prepared, and a planned switchover tore a transaction](bugs/a-read-only-mysql-still-prepared.md)
- [A refused candidate held up the election](bugs/a-refused-candidate-held-up-the-election.md)
- [A removed shard counted as unused only on some replicas](bugs/a-removed-shard-was-unused-on-some-replicas.md)
- [Renewing certificates as root locked Compose's replicas out](bugs/a-renewal-locked-replicas-out.md)
- [A transaction named after a job was refused when repeated in another case](bugs/a-repeat-in-another-case-was-refused.md)
- [A repeated shard removal gives a running count as its total](bugs/a-repeated-shard-removal-gives-a-running-count.md)
- [A replaced primary called committed work lost](bugs/a-replaced-primary-called-committed-work-lost.md)
- [A replaced replica helped two old disks of five to pass for three](bugs/a-replaced-replica-beside-old-disks.md)
- [A replaced worker ousted its successor, if that had lapsed](bugs/a-replaced-worker-ousted-a-lapsed-successor.md)
- [A replacement by a voter shrinks the group](bugs/a-replacement-by-a-voter-shrinks-the-group.md)
- [A replica needed room for two copies of itself](bugs/a-replica-needed-room-for-two-copies.md)
- [An attempt stood again after its worker had reported it](bugs/a-reported-attempt-stood-again.md)
- [A schedule's put that is resent with a new token counts as new](bugs/a-resent-put-with-a-new-token-counts-as-new.md)
- [A restarted replica obeyed a revoked token](bugs/a-restarted-replica-obeyed-a-revoked-token.md)
- [A restore missed replicas that were running at its own addresses](bugs/a-restore-misses-running-replicas.md)
- [A restore passed beside a group that had moved](bugs/a-restore-passed-beside-a-group-that-had-moved.md)
- [A restore ran a finished job again, because the backup had it in a backoff](bugs/a-restore-reran-a-job-in-its-backoff.md)
- [A restored replica with `--trust-disk` chose its first epoch by its own clock](bugs/a-restored-disk-was-trusted.md)
- [A large result failed a job that `tx.complete` completed](bugs/a-result-failed-a-completing-transaction.md)
- [A retry waited for a dead HTTP worker](bugs/a-retry-waited-for-a-dead-http-worker.md)
- [A retry's UUID was refused in the other letter case](bugs/a-retrys-uuid-in-the-other-case-was-refused.md)
- [A worker that returned was given its own finished jobs again](bugs/a-returned-worker-was-given-its-own-jobs.md)
- [A job was charged for a crash that a runaway handler had caused](bugs/a-runaway-handlers-neighbour-was-charged.md)
- [A saved key read as `not_found`, in two ways](bugs/a-saved-key-read-as-not-found.md)
- [A settled commit from after the backup left its job to run again](bugs/a-settled-commit-from-after-the-backup-ran-twice.md)
- [A doubt that was settled as committed left its job lost](bugs/a-settled-commit-leaves-its-job-lost.md)
- [A shard's removal ignored the entry's budget](bugs/a-shards-removal-ignored-the-budget.md)
- [A short lease ran out before a failed gateway was left](bugs/a-short-lease-and-a-silent-gateway.md)
- [Under `gavel worker`, a silent filter shortened a result](bugs/a-silent-filter-shortened-a-result.md)
- [A silent stream hid the only gateway that served](bugs/a-silent-stream-hides-its-gateway.md)
- [A restoring machine that was slightly slow ran a delayed job again](bugs/a-slightly-slow-restoring-machine-reruns-a-job.md)
- [A slow backup filled its replica's disk, and a stop during one panicked](bugs/a-slow-backup-filled-its-replicas-disk.md)
- [A slow filter hid `gavel: give up`](bugs/a-slow-filter-hid-give-up.md)
- [A snapshot that was ahead of the simulator's keys](bugs/a-snapshot-ahead-of-the-simulators-keys.md)
- [A stalled replica forgot its shards, and they were not told](bugs/a-stalled-replica-forgot-its-shards.md)
- [A standby and a restore ran out of files](bugs/a-standby-and-a-restore-ran-out-of-files.md)
- [A standby lost its group, left pages rotten, and stopped exporting](bugs/a-standby-lost-its-group-and-left-rot.md)
- [The wide fleet collapsed on a full machine](bugs/a-starved-gateway-kept-to-one-loop.md)
- [A starved gateway sends its streams away after an outage](bugs/a-starved-gateway-sends-its-streams-away.md)
- [A starved replica sat on its workers' heartbeats](bugs/a-starved-replica-sat-on-heartbeats.md)
- [A successor died in a hand-over, on slow disks](bugs/a-successor-died-in-a-hand-over.md)
- [A take outlived its worker behind a balancer](bugs/a-take-outlived-its-worker-behind-a-balancer.md)
- [A conformance test dropped a dispatch twice](bugs/a-test-dropped-a-dispatch-twice.md)
- [A test's listener outlived its test step, now and then](bugs/a-test-keeps-a-port.md)
- [A test killed a restored cluster's newcomer before it had its vote](bugs/a-test-killed-a-newcomer-before-its-vote.md)
- [A test's set-up raced the snapshot that it provoked](bugs/a-test-raced-the-snapshot-it-provoked.md)
- [A test read one replica's view after waiting for another's](bugs/a-test-waits-for-the-wrong-view.md)
- [A tick could not name its follow-ups](bugs/a-tick-could-not-name-its-follow-ups.md)
- [A timeout charged a job for a crash that closed no stream](bugs/a-timeout-charged-a-job-for-a-silent-crash.md)
- [An at-most-once job that timed out over HTTP was `failed`](bugs/a-timeout-over-http-was-called-a-failure.md)
- [A torn persist record cost a rebuild](bugs/a-torn-persist-record-cost-a-rebuild.md)
- [A trusted disk was taken for stale](bugs/a-trusted-disk-under-a-slow-clock.md)
- [A database's URL led to another server than it does for psql](bugs/a-url-led-to-another-server.md)
- [A verdict on a key tore another transaction](bugs/a-verdict-tore-another-transaction.md)
- [A wait outlived its link, and panicked the replica](bugs/a-wait-outlived-its-link.md)
- [A worker hung with SIGCHLD blocked](bugs/a-worker-hung-with-sigchld-blocked.md)
- [A worker that never confirmed was given the same jobs for ever](bugs/a-worker-that-never-confirmed-hoarded-its-queue.md)
- [A worker that woke stopped its successor for good](bugs/a-worker-that-woke-stopped-its-successor.md)
- [A worker's programs were refused at the limit on streams](bugs/a-workers-programs-were-refused-at-the-limit.md)
- [A prepared transaction that was missing still counted as a yes, or as applied](bugs/a-yes-for-a-missing-prepared-transaction.md)
- [The adapter and the relay checked PostgreSQL's certificate less often than psql does](bugs/adapter-checked-less-than-psql.md)
- [The adapter forgot `--accept-data-loss` when it reconnected](bugs/adapter-forgot-an-accepted-loss.md)
- [An adapter installed its tables under a running pg_restore](bugs/adapter-installed-under-a-load.md)
- [An adapter that reached no cluster displaced the live one](bugs/adapter-with-no-cluster-displaced-another.md)
- [Allocating a snapshot let jobs into its room](bugs/allocating-a-snapshot-let-jobs-in.md)
- [An aborted completion left a queue above its `max_running`](bugs/an-aborted-completion-passed-max-running.md)
- [An adapter with the wrong endpoints ended the sound one](bugs/an-adapter-for-another-cluster-ended-the-sound-one.md)
- [A replica that was behind refused a sound `add`](bugs/an-add-refused-by-a-replica-that-is-behind.md)
- [An earlier outage made a restore lose delayed jobs](bugs/an-earlier-outage-lost-delayed-jobs-in-a-restore.md)
- [Editing a schedule dropped the ticks that were due](bugs/an-edit-dropped-due-ticks.md)
- [An election beside a hung disk took 3 s](bugs/an-election-beside-a-hung-disk.md)
- [An election brought back a shard that was gone](bugs/an-election-brought-back-a-gone-shard.md)
- [An election changed how long a lease waits for a replica](bugs/an-election-changed-the-wait-for-a-replica.md)
- [An election waited for the writes in hand](bugs/an-election-waited-for-the-writes-in-hand.md)
- [An emptied shard aborted a transaction that had been committed](bugs/an-emptied-shard-aborted-a-doubt.md)
- [An exited program times out on slow disks](bugs/an-exited-program-times-out-on-slow-disks.md)
- [A program that had exited was timed out](bugs/an-exited-program-was-timed-out.md)
- [A row with an expired key waited for ever, with no error](bugs/an-expired-key-waited-in-the-outbox.md)
- [An idle crowd kept shards from a gateway that had just started](bugs/an-idle-crowd-kept-shards-from-a-new-gateway.md)
- [An incremental backup continued another history](bugs/an-increment-continued-another-history.md)
- [An offer that nobody claimed counted as an attempt](bugs/an-offer-counted-as-an-attempt.md)
- [An OK passed for a replicated prepare](bugs/an-ok-passed-for-a-replicated-prepare.md)
- [An outage freed the key of a handler that was still stopping](bugs/an-outage-freed-a-stopping-handlers-key.md)
- [The outbox failed on a schema dump, on pasted names and in one driver](bugs/an-outbox-from-a-schema-dump.md)
- [An outdated shard could commit the wrong payload from its queue](bugs/an-outdated-shard-claimed-before-its-queue-was-empty.md)
- [An overdue job overtook others under a drifting clock](bugs/an-overdue-job-overtook-under-a-drifting-clock.md)
- [An overlong take changed its error's code](bugs/an-overlong-take-changed-its-code.md)
- [A snapshot that did not decode passed for damage](bugs/an-undecodable-snapshot-passed-for-damage.md)
- [An unreadable witness let an old disk count](bugs/an-unreadable-witness-let-an-old-disk-count.md)
- [An unseated replica hid its log from a roll call](bugs/an-unseated-replica-hid-its-log.md)
- [Another database's CA in the environment stops the outbox's relay](bugs/another-databases-ca-stops-the-relay.md)
- [Overlapping attempts starved each other](bugs/attempts-starve-each-other.md)
- [Replicas that were cut off from a living leader were slow to replace it](bugs/backoff-beside-a-living-leader.md)
- [Being level is counted in entries](bugs/being-level-is-counted-in-entries.md)
- [The branches' settings were seen before they were durable](bugs/branch-settings-were-seen-before-they-were-durable.md)
- [A bulk retry shuffles delayed jobs](bugs/bulk-retry-shuffles-delayed-jobs.md)
- [Busy replicas starved their shards](bugs/busy-replicas-starved-their-shards.md)
- [Bytes after a take's body hid that its caller had gone](bugs/bytes-after-a-take-hid-a-hang-up.md)
- [Callers with no token filled a node's memory](bugs/callers-with-no-token-filled-memory.md)
- [Three wrong answers: a cancellation, a lease and a clock](bugs/cancellation-leases-and-clocks.md)
- [Cancelling a job missed its retry](bugs/cancelling-missed-the-retry.md)
- [Cancelling the running jobs emptied the queue](bugs/cancelling-the-running-jobs-emptied-the-queue.md)
- [Broken chains of backups passed until the restore](bugs/chains-pass-until-the-restore.md)
- [Chance failures before 0.4.0](bugs/chance-failures-before-0-4-0.md)
- [Every change before the first release](bugs/changes-before-the-first-release.md)
- [A step of the cluster's clock lets a worker replace its successor](bugs/clock-step-lets-a-worker-replace-its-successor.md)
- [A leader whose clock is about 5 ms off makes the cluster's time flutter](bugs/close-clock-makes-the-time-flutter.md)
- [A command gave up with no retry if its node went 1.5 to 3 s into a wait](bugs/command-gave-up-without-a-retry.md)
- [`committed`, beside a write that had committed alone](bugs/committed-after-a-rollback.md)
- [Completing an attempt let a chosen key run again](bugs/completing-an-attempt-reruns-a-chosen-key.md)
- [Transactions that complete jobs can fill the disks with their parts](bugs/completions-parts-fill-the-disks.md)
- [Conformance tests failed by chance](bugs/conformance-tests-failed-by-chance.md)
- [Copies of a bulk call drew their own cut-offs](bugs/copies-of-a-bulk-call-drew-their-own-cut-offs.md)
- [A cron expression that matches only in the gap held a thread](bugs/cron-in-the-gap-holds-a-thread.md)
- [Going back to the current disks, as the runbook says, leaves every replica recovering](bugs/current-disks-are-taken-for-old-ones.md)
- [An adapter that never reached its database displaces its replacement](bugs/cut-off-adapter-displaces-its-replacement.md)
- [A worker that has never reached the cluster can stop its successor](bugs/cut-off-worker-replaces-its-successor.md)
- [Two flipped bits made a Go shard sell a seat twice](bugs/damage-turned-the-go-shards-checksum-off.md)
- [One damaged page can stop the lists of failed and lost jobs for good](bugs/damaged-page-stops-the-lists-of-failed-jobs.md)
- [Dead letters filled the disks](bugs/dead-letters-filled-the-disks.md)
- [Dead shards got plain jobs refused, and stalled a shelved queue](bugs/dead-shards-filled-queues.md)
- [A deeply nested payload made takes and listings unreadable](bugs/deep-payload-breaks-listings.md)
- [The new search filled gateways' networks during an outage](bugs/dials-fill-an-outage.md)
- [A transaction in doubt does not hold the concurrency key of the job that it completes](bugs/doubt-gives-up-its-concurrency-key.md)
- [An adapter that reached a drill took the live database](bugs/drills-adapter-displaced-the-live-one.md)
- [A pg_dump left a shard with no adapter during an upgrade](bugs/dump-stopped-an-upgrading-shard.md)
- [Eager tasks hid a Python handler's end](bugs/eager-tasks-hid-a-handlers-end.md)
- [After a pause, HTTP takes on a queue with a rate flood the log](bugs/early-claims-flood-the-log.md)
- [Replicas that were started early refused the restored cluster](bugs/early-replicas-refuse-a-restored-cluster.md)
- [An emptied replica took revoked tokens](bugs/emptied-replica-takes-revoked-tokens.md)
- [An empty replica could join a drill that had its name and address](bugs/empty-replica-joins-a-drill.md)
- [End-to-end tests failed by chance](bugs/end-to-end-tests-failed-by-chance.md)
- [An event trigger can stop the PostgreSQL adapter](bugs/event-trigger-stops-the-adapter.md)
- [An expired key is called invalid](bugs/expired-key-is-called-invalid.md)
- [A dead worker's fast clock can stop its successor](bugs/fast-clock-stops-a-workers-successor.md)
- [`invalid` and `too_large` were given for causes that pass](bugs/final-refusals-for-causes-that-pass.md)
- [Follow-up jobs fill the disks](bugs/follow-up-jobs-fill-the-disks.md)
- [After a fork, a Python client can save work in another cluster](bugs/forked-python-client-changes-clusters.md)
- [After full disks, a tick that was to be skipped runs late](bugs/full-disks-run-a-tick-that-was-to-be-skipped.md)
- [A gateway reaches no replica if the route depends on its source address](bugs/gateway-ignores-routes-by-source.md)
- [Gateways took turns to try a slow follower](bugs/gateways-take-turns-at-a-slow-follower.md)
- [A Go shard hung when a scan's callback read a key](bugs/go-shard-hung-when-a-scan-read.md)
- [A Go shard does not notice damage to its file](bugs/go-shard-serves-damaged-data.md)
- [A Go shard does not notice damage to its file's list of free pages](bugs/go-shard-starts-with-a-damaged-free-list.md)
- [Go sent an error, or a struct with no exported fields, as `{}`](bugs/go-wrote-payloads-as-empty-objects.md)
- [The guide's HTTP worker cannot finish a job whose key is `.` or `..`](bugs/guides-http-worker-cannot-finish-a-dot-key.md)
- [The guide's HTTP worker loses a job's result if its connection breaks](bugs/guides-http-worker-drops-a-result.md)
- [H1: a follower with a hung disk counted as present](bugs/h1-a-hung-disk-counted-as-present.md)
- [H10: a gateway that lost its large packets held calls for good](bugs/h10-a-gateway-that-loses-large-packets.md)
- [H11: a gateway forgot the majority's addresses](bugs/h11-forgotten-replicas.md)
- [H12: a paused gateway made its home refuse everybody's large answers](bugs/h12-a-paused-gateway-takes-all-large-answers.md)
- [H13: a large payload on a thin link was sent again for ever](bugs/h13-large-frames-on-thin-links.md)
- [H14: a full queue never drained if its jobs finished by enqueueing another](bugs/h14-full-queue-never-drains.md)
- [H15: a reboot waited for a newcomer that never came](bugs/h15-a-newcomer-that-never-came.md)
- [H16: a rotten table of keys that a compaction met stopped the replica at every start](bugs/h16-a-rotten-table-stopped-every-start.md)
- [H17: rot in log that the leader no longer needed made it discard its whole disk](bugs/h17-rot-in-spare-log.md)
- [H18: listing failed jobs in a loop rewrote the whole key store](bugs/h18-listing-rewrote-the-store.md)
- [H19: a backup ignored `--timeout`](bugs/h19-backup-ignored-its-timeout.md)
- [H2: one follower's hung disk filled the disk of each leader in turn](bugs/h2-a-hung-follower-filled-the-leaders.md)
- [H20: stuck confirms, or a slow deferred trigger, stopped the PostgreSQL shard](bugs/h20-stuck-confirms.md)
- [H21: the Python worker took jobs and never ran them](bugs/h21-python-handlers-threads.md)
- [H22: Python's `transact` deadlocked on a generator](bugs/h22-python-transact-deadlocks.md)
- [H23: a fork in a Python handler stopped the worker, or aborted the child](bugs/h23-forks-in-a-python-handler.md)
- [H24: a slow link passed for a long one](bugs/h24-a-slow-link-passed-for-distance.md)
- [H24, in part: a slow transfer's buffers were bounded in number, and not in size](bugs/h24-a-slow-transfer-pinned-buffers.md)
- [H24, in part: one entry could outlast the failure timeout](bugs/h24-long-entries.md)
- [H24: a program whose only address was cut off found no other](bugs/h24-the-only-address.md)
- [H24: what the journal admitted](bugs/h24-what-the-journal-admitted.md)
- [H3: expired keys stayed on the disk once the store passed 256 MiB](bugs/h3-expired-keys-stayed-on-disk.md)
- [H4: no replica could be rebuilt while the leader stepped over expired keys](bugs/h4-expired-keys-blocked-a-rebuild.md)
- [H5: a dead worker kept its jobs while elections recurred](bugs/h5-a-dead-worker-outlived-every-leader.md)
- [H5: slow commits or recurring elections stopped every deadline](bugs/h5-deadlines-never-end.md)
- [H6: with slow disks all round, leaders stepped down for ever](bugs/h6-slow-disks-all-round.md)
- [H7: dispatches had no flow control](bugs/h7-dispatches-without-flow-control.md)
- [H8: one wrong clock spoiled a new cluster](bugs/h8-one-wrong-clock.md)
- [H9: a fast clock spoiled a backup, or a restore](bugs/h9-restores-and-fast-clocks.md)
- [`gavel help` and `--version` exited with 0 when they could not write](bugs/help-ignored-a-full-disk.md)
- [A last attempt that waits for an HTTP worker stops a limited queue for every worker](bugs/idle-poller-stalls-a-limited-queue.md)
- [A replica with room for its keys, but not for their index, exits at every start](bugs/index-fills-a-rebuilt-replicas-disk.md)
- [After a restore, shards' lists of parts had no bound](bugs/inventories-without-bound.md)
- [Tests of Java and of branches failed by chance](bugs/java-and-branch-tests-failed-by-chance.md)
- [Java's and Node.js's clients were slow to find the cluster again](bugs/java-and-node-clients-were-slow-to-return.md)
- [Healthy Java and Node.js workers stalled, and broken ones stayed](bugs/java-and-node-workers-stalled.md)
- [Java and TypeScript handed back running handlers, and lost jobs that had not arrived](bugs/java-and-typescript-handed-back-running-handlers.md)
- [Java and TypeScript saved payloads without their contents](bugs/java-and-typescript-lost-payloads-contents.md)
- [Ordinary packaging broke the Java and TypeScript SDKs](bugs/java-and-typescript-packaging.md)
- [A result decided its job wrongly, in Java and TypeScript](bugs/java-and-typescript-results-decided-jobs-wrongly.md)
- [A Java branch had weaker isolation than was asked for](bugs/java-branches-had-weaker-isolation.md)
- [A Java job and its completing transaction disagreed](bugs/java-job-and-its-completion-disagreed.md)
- [Three of Java's tests on a starved machine](bugs/java-tests-on-a-starved-machine.md)
- [A Java try did not own its connections](bugs/java-try-did-not-own-its-connections.md)
- [A job that waits for room on the disks is said to wait for a worker](bugs/job-held-back-by-disks-blames-workers.md)
- [After a restore, a job can be cancelled although the transaction that completes it commits](bugs/job-is-cancelled-although-its-doubt-commits.md)
- [With `--completes` and `--wait saved`, a job succeeds although its transaction aborts](bugs/job-succeeds-although-its-transaction-aborts.md)
- [Jobs that fell due filled the disks](bugs/jobs-that-fell-due-filled-the-disks.md)
- [Jobs were "never read back"](bugs/jobs-were-never-read-back.md)
- [Joined backups restored only the first](bugs/joined-backups-restore-only-the-first.md)
- [Joins that were gathered tore a transaction, and others joined nothing](bugs/joins-raced-or-joined-nothing.md)
- [During the upgrade from 0.2.0, a key in the query can be answered `not_found`](bugs/key-in-the-query-is-not-found-during-an-upgrade.md)
- [The key `-help` prints the help, and exits with 0](bugs/key-spelled-help-is-not-saved.md)
- [Keys took twice their size on XFS](bugs/keys-took-twice-their-size-on-xfs.md)
- [A `--url` of keywords and values ignores `PGPORT`, and can lead to another server](bugs/keyword-url-ignores-pgport.md)
- [If what feeds `--completes` is killed, its job fails for good](bugs/killed-producer-fails-the-job-for-good.md)
- [L1: a moved replica voted on the directory that it had left](bugs/l1-a-directory-that-was-left.md)
- [L2: a disk from a smaller group served alone](bugs/l2-a-disk-from-a-smaller-group.md)
- [L3: damage in the log was taken for a torn end](bugs/l3-damage-taken-for-a-torn-end.md)
- [L4: two backups to one file replaced the last good one with a broken one](bugs/l4-two-backups-to-one-file.md)
- [L5: the PostgreSQL shard lost applied work after a reload](bugs/l5-synchronous-commit-reloaded.md)
- [L6: the PostgreSQL shard answered for work that its standby lacked](bugs/l6-cancelled-wait-for-the-standby.md)
- [L7: a `lost` job was deleted before anybody had settled it](bugs/l7-lost-job-is-deleted.md)
- [L8: the last replica set aside the only copy](bugs/l8-the-only-copy-set-aside.md)
- [A lapsed lease hides a worker's other jobs](bugs/lapsed-lease-hides-a-workers-other-jobs.md)
- [A large job on a gateway's thin link delays its errors](bugs/large-job-delays-a-gateways-errors.md)
- [A large write got a late error on a gateway's thin link](bugs/large-write-got-a-late-error.md)
- [Late errors under congestion: two more looks](bugs/late-errors-under-congestion.md)
- [Late heartbeats put a timeout off for ever](bugs/late-heartbeats-put-a-timeout-off.md)
- [The simulator's lease checker counted heartbeats from a stream that the worker had left](bugs/lease-checker-counted-stale-heartbeats.md)
- [Healthy workers lost their leases while their homes could not reach the leader](bugs/leases-ended-behind-a-wedged-home.md)
- [A token for some queues can hold up other queues' jobs](bugs/limited-token-shares-concurrency-keys.md)
- [Lists that have no filter ignored one](bugs/lists-ignored-a-filter.md)
- [A viewer's lists and histories took memory and the disk without bound](bugs/lists-without-bounds.md)
- [A PostgreSQL shard with no timeouts can stay silent after a restore](bugs/lock-wait-keeps-a-shard-silent-after-a-restore.md)
- [A list of queues of over 4 MiB failed](bugs/long-list-of-queues-fails.md)
- [A look-up could repeat without end](bugs/look-ups-could-repeat-without-end.md)
- [A node that listened on loopback reached no other machine](bugs/loopback-reached-no-other-machine.md)
- [After `--rerun-jobs`, lost jobs on the shelf are neither listed nor counted](bugs/lost-jobs-on-the-shelf-are-in-no-list.md)
- [Workers and shards whose machine was lost stayed attached](bugs/lost-machines-stayed-attached.md)
- [After a restore, any shard could have a doubt aborted, and liars could keep honest shards out](bugs/lying-shards-after-a-restore.md)
- [Made-up branches closed a shard for good](bugs/made-up-branches-closed-a-shard.md)
- [Maintenance deadlocked with branches](bugs/maintenance-deadlocked-with-branches.md)
- [Workers that share hundreds of limited and busy queues slow every commit](bugs/many-limited-queues-stall-commits.md)
- [In Go and Python, a `Finish` that reaches another cluster fails its job for good](bugs/misdirected-finish-fails-the-job-for-good.md)
- [A relay that reaches another cluster can mark sound rows as `refused`](bugs/misdirected-relay-refuses-sound-rows.md)
- [`gavel token revoke` reported success for a mistyped id](bugs/mistyped-token-is-called-revoked.md)
- [The tests' MySQL sometimes did not start after a kill](bugs/mysql-did-not-start-after-a-kill.md)
- [MySQL was accepted under settings that forget a prepare](bugs/mysql-settings-that-forget-a-prepare.md)
- [The new command could not back up a replica of 0.2.0](bugs/new-command-could-not-back-up-the-last-release.md)
- [In a closed cluster, a new job overtakes an overdue one with its concurrency key](bugs/new-job-overtakes-a-held-job.md)
- [Each new segment of the log stopped writes on slow disks](bugs/new-segment-stopped-writes-on-slow-disks.md)
- [Nine replicas were offered, and could neither start nor follow the runbooks](bugs/nine-replicas-could-not-start.md)
- [After a restore, notes of keys knew one spelling, one place and one gateway](bugs/notes-of-keys-knew-one-spelling.md)
- [The `gavel` of 0.2.0 can back up a drill in place of the live cluster](bugs/old-command-backs-up-a-drill.md)
- [A backup that lacks a page can pass for a sound one](bugs/old-command-takes-a-partial-backup-for-sound.md)
- [One bad value failed a whole Python batch](bugs/one-bad-value-failed-a-python-batch.md)
- [One branch, or one statement, stopped an adapter](bugs/one-branch-or-statement-stopped-an-adapter.md)
- [One payload can stop every relay of an outbox](bugs/one-payload-stops-the-outbox.md)
- [A worker took one signal from `timeout` for two](bugs/one-signal-counted-as-two.md)
- [After a restore, one token could use up the room for lists](bugs/one-token-takes-the-room-for-lists.md)
- [One token could use up a node's connections](bugs/one-token-uses-up-the-connections.md)
- [One worker could hold every place for takes](bugs/one-worker-holds-every-place-for-takes.md)
- [One wrong clock won](bugs/one-wrong-clock-won.md)
- [After a restart, the only good copy of a page was deleted](bugs/only-good-copy-of-a-page-was-deleted.md)
- [Only root can replace a token's file that another user wrote](bugs/only-root-replaces-anothers-token.md)
- [An open DELETE of deferred rows held up their queue's others](bugs/open-delete-held-up-deferred-rows.md)
- [An open `DELETE` let an outbox's row overtake another](bugs/open-delete-let-a-row-overtake.md)
- [Why `orphan-suffix` stopped making its 12,000 orphans](bugs/orphans-at-full-size.md)
- [The outbox can finish its check with a lost row unlisted](bugs/outbox-list-of-doubts-is-not-whole.md)
- [Commands exited with 0 when their output could not be written](bugs/output-that-could-not-be-written.md)
- [An overload sheds heartbeats on slow disks](bugs/overload-sheds-heartbeats-on-slow-disks.md)
- [A key that was too long for a commit to store stopped the shard at every start](bugs/overlong-key-stopped-a-shard.md)
- [P1: links that were made through a full queue carried nothing](bugs/p1-links-in-a-full-queue.md)
- [P1: a crowd collapsed gateways that were short of packets](bugs/p1-the-crowd.md)
- [P1: attempts at what is left of the crowd](bugs/p1-what-did-not-help.md)
- [P10: a stream never got its `Welcome`](bugs/p10-lost-welcome.md)
- [P11: unserved queues, or dead shards, got healthy ones' work refused](bugs/p11-stuck-work-refuses-all-work.md)
- [P12: votes' details took memory past `--backlog-mib`](bugs/p12-vote-details-pass-the-backlog.md)
- [P13: a busy, healthy worker lost its lease](bugs/p13-a-busy-worker-loses-its-lease.md)
- [P14: one job of 1 MB deposed the leader on thin links](bugs/p14-a-large-job-deposed-the-leader.md)
- [P15: a majority that needs a laggard saves nothing until that has caught up](bugs/p15-a-laggard-in-the-majority.md)
- [P16: a majority on intact disks does not serve after a reboot, while a replica is missing](bugs/p16-a-rebooted-majority.md)
- [P17: a call on a silent stream could wait over 2 s for its error](bugs/p17-late-errors.md)
- [P2: one congested seed in 300 missed the 5 s](bugs/p2-congested-seeds.md)
- [P3: a token that lied in a shared search slowed the others](bugs/p3-a-token-lies-in-a-shared-search.md)
- [P3: the search for another gateway outlasted the lease and the 5 s](bugs/p3-slow-search.md)
- [P4: a provisional notice hid a gateway's silence](bugs/p4-provisional-notice.md)
- [P5: `retry-storm` failed at full size](bugs/p5-retry-storm-at-full-size.md)
- [P6: a follower that could not send to the leader said that it was ready](bugs/p6-a-follower-that-the-leader-cannot-hear.md)
- [P7: an election that needed one slow disk took 20 s and more](bugs/p7-an-election-beside-a-slow-disk.md)
- [P8: a leader that was starved, or slow from its election, stayed for 30 s](bugs/p8-a-slow-leader-that-stayed.md)
- [P9: gateways kept returning to a slow follower](bugs/p9-returning-to-a-slow-follower.md)
- [Padded reads got other tokens' reads shed](bugs/padded-reads.md)
- [A read error that passes can cut the only copy of the log](bugs/passing-read-error-cuts-the-only-log.md)
- [Read errors that pass, on a majority, stop the group for good](bugs/passing-read-errors-stop-a-group.md)
- [After a pause, a gateway can give jobs to takes whose connections have closed](bugs/paused-gateway-gives-jobs-to-closed-takes.md)
- [A paused gateway of 0.2.0 can still lose a job after `gavel cluster upgrade`](bugs/paused-old-gateway-loses-a-job.md)
- [A loop that enqueued parcels 1, 2 and 3 shipped 3, 3 and 3](bugs/payloads-were-encoded-late.md)
- [With `--raw`, a pipe that is named twice as `@FILE` gives an empty payload](bugs/pipe-named-twice-gives-an-empty-payload.md)
- [When every link lost full packets, probes deposed one leader after another](bugs/probes-deposed-one-leader-after-another.md)
- [Python added a millisecond, so the same job got `key_reused`](bugs/python-added-a-millisecond.md)
- [A branch in Python or Go could have weaker isolation than was asked for](bugs/python-and-go-had-weaker-isolation.md)
- [A Python worker's `Finish` can join a drill, and then fails every job](bugs/python-finish-joins-a-drill.md)
- [With a huge deadline, a Python call raises `ValueError` although its work is saved](bugs/python-huge-deadline-hides-a-saved-job.md)
- [The Python SDK failed in forks, pools and servers](bugs/python-in-forks-pools-and-servers.md)
- [A Python `TransactionSpec` ignores what is added to its lists later](bugs/python-spec-drops-jobs-added-to-its-list.md)
- [A rate limit falls short over HTTP](bugs/rate-limit-falls-short-over-http.md)
- [Reading one queue piled up memory](bugs/reading-one-queue-piles-up-memory.md)
- [A viewer's flood of reads got writes and cancellations shed](bugs/reads-get-writes-shed.md)
- [A viewer's reads of a large record held up every write](bugs/reads-hold-up-writes.md)
- [In a group of nine, a replacement that is refused still removes the old replica](bugs/refused-replacement-removes-a-replica.md)
- [A relay that meets a database before its dump is loaded hides lost jobs](bugs/relay-installs-over-a-database-being-restored.md)
- [After a restore, a relay can miss lost jobs whose rows come from a dump](bugs/relay-misses-rows-of-a-dump.md)
- [A relay with nothing to check never said that it had checked](bugs/relay-never-said-that-it-had-checked.md)
- [A relay started jobs before their rows were loaded](bugs/relay-ran-under-a-load.md)
- [A relay spoils a dump that is being loaded](bugs/relay-spoils-a-dump-that-is-being-loaded.md)
- [Removals are checked outside the log](bugs/removals-are-checked-outside-the-log.md)
- [A removed replica's key could fetch everything](bugs/removed-replica-fetches-snapshots.md)
- [Repeating the key of a large record held up every write](bugs/repeated-keys-hold-up-writes.md)
- [A repeated restore forgets how many shards there were](bugs/repeated-restore-forgets-a-missing-shard.md)
- [A repeated take can be given an attempt that has passed its timeout](bugs/repeated-take-gets-a-timed-out-attempt.md)
- [Replacing a gateway's token cut it off](bugs/replacing-a-gateways-token-cuts-it-off.md)
- [Replicas of two histories served as one group](bugs/replicas-of-two-histories-served-as-one-group.md)
- [Connected replicas waited for the name server](bugs/replicas-waited-for-the-name-server.md)
- [After a restore, a resent retry ran its job again](bugs/resent-retry-runs-again-after-a-restore.md)
- [A resent row went ahead of its line](bugs/resent-row-went-first.md)
- [Takes that had been reset were given jobs](bugs/reset-takes-were-given-jobs.md)
- [After a restore, a replica that restarts can run a key that a gateway still remembers](bugs/restarted-replica-runs-a-lost-key-again.md)
- [A restore shuffles the lost jobs of a concurrency key if some were on the shelf](bugs/restore-shuffles-a-keys-lost-jobs.md)
- [A schedule that is put again after a restore runs its new job at its old times](bugs/restored-schedule-ticks-by-its-replaced-times.md)
- [Results that were already owed filled the disks](bugs/results-filled-the-disks.md)
- [Results that waited for transactions took memory past `--backlog-mib`](bugs/results-pass-the-backlog.md)
- [A running Go shard voted on damaged data](bugs/running-go-shard-served-damaged-data.md)
- [A shutdown freed the key of a handler that still ran, or charged its job](bugs/running-handlers-were-handed-back.md)
- [The Rust SDK waited whenever the program's log did](bugs/rust-sdk-waited-for-the-log.md)
- [A Rust shard without receipts stops after an election](bugs/rust-shard-without-receipts-stops-at-an-election.md)
- [S1: workers' claims exhausted every replica's memory](bugs/s1-workers-claims-exhaust-memory.md)
- [S10: with very many queues, each read of `/metrics` cost an election](bugs/s10-many-queues-stall-a-scrape.md)
- [S11: shards' names were unbounded, and kept for good](bugs/s11-shards-for-ever.md)
- [S12: a stranger's handshakes stopped service on open streams](bugs/s12-a-strangers-handshakes.md)
- [S2: small reads built gigabytes of answers](bugs/s2-answers-multiply.md)
- [S3: the remedy for a stolen certificate left the thief connected](bugs/s3-thief-outlasts-the-remedy.md)
- [S4: a gateway voted as a shard whose token was revoked](bugs/s4-a-revoked-shard-votes.md)
- [S5: any token could keep itself from being revoked](bugs/s5-a-token-that-cannot-be-revoked.md)
- [S6: one gateway's token cut off the others, and exhausted a replica](bugs/s6-one-gateway-cuts-off-the-rest.md)
- [S7: a viewer kept every shard and worker from attaching](bugs/s7-a-viewer-locks-out-participants.md)
- [S8: unread answers piled up](bugs/s8-unread-answers.md)
- [S9: calls that only waited got all other work refused](bugs/s9-waits-refuse-all-work.md)
- [Seeds with workers that poll failed on documented behaviour](bugs/seeds-with-polling-workers-failed-on-documented-behaviour.md)
- [SQLAlchemy and Django were told the wrong ending, or wrote apart from the branch](bugs/sessions-were-told-the-wrong-ending.md)
- [Some set times ticked twice, or never, when the clocks changed](bugs/set-times-and-daylight-saving.md)
- [`settle` does not wait for a shard that joined after the backup](bugs/settle-misses-a-shard-that-joined-after-the-backup.md)
- [`settle --from` raced two verdicts for one key](bugs/settle-raced-two-verdicts.md)
- [`settle --from` said that nothing was done, after verdicts that cannot be undone](bugs/settle-said-that-nothing-was-done.md)
- [A shard or worker that has seen a higher epoch than its cluster's ignores all work, and nothing says so](bugs/shard-with-a-higher-fence-hangs-in-silence.md)
- [A shutdown lost jobs that had never begun](bugs/shutdown-lost-jobs-that-had-not-begun.md)
- [Silent connections stopped a standby](bugs/silent-connections-stopped-a-standby.md)
- [The simulator's clients insisted on a full queue](bugs/simulated-clients-insisted-on-a-full-queue.md)
- [Cancel, retry, dismiss and abort ignored `dry_run`](bugs/single-changes-ignored-dry-run.md)
- [A slash in a password gets a URL refused](bugs/slash-in-a-password-is-refused.md)
- [A stranger's slow handshakes shut out new connections](bugs/slow-handshakes-shut-the-door.md)
- [Slow prepares held back the votes before them](bugs/slow-prepares-held-back-votes.md)
- [Slow reads on every disk pass the leadership round](bugs/slow-reads-pass-the-leadership-round.md)
- [Slow reads passed the leadership round](bugs/slow-reads-passed-the-leadership-round.md)
- [A smaller disk fills, and its replica stops](bugs/smaller-disk-fills-and-stops.md)
- [A snapshot that is meant to free room can stop every replica](bugs/snapshot-for-room-stops-every-replica.md)
- [Sound replicas were shown as dead, and lists needed a majority](bugs/sound-replicas-were-shown-as-dead.md)
- [Spring committed without an entity's change, or with a wrong one](bugs/spring-committed-without-an-entitys-change.md)
- [A second `@-` got an empty payload](bugs/standard-input-named-twice.md)
- [The status says that a restored cluster takes writes while it still waits for a replica](bugs/status-says-a-regrowing-cluster-takes-writes.md)
- [Suspected: stock did not add up in two collapsed runs](bugs/stock-did-not-add-up-in-collapsed-runs.md)
- [The stock shard's --http answered any web page](bugs/stock-shard-answered-any-web-page.md)
- [A Rust shard that had been quarantined or replaced went on answering reads](bugs/stopped-rust-shard-answered-reads.md)
- [Stopping a leader on slow disks takes longer than killing it](bugs/stopping-a-leader-on-slow-disks.md)
- [A restore from a survivor's backup loses delayed jobs that are not due](bugs/survivors-backup-loses-delayed-jobs.md)
- [T1: the promise check excused broken promises](bugs/t1-a-verdict-that-excused-a-gap.md)
- [T2: fault tests that had been eased](bugs/t2-eased-tests.md)
- [T3: a failed run's logs could be lost](bugs/t3-a-failed-run-lost-its-logs.md)
- [T3: a fault that began late was shorter](bugs/t3-late-faults-were-shorter.md)
- [T3: the orphan test with the default timeouts could have no orphans](bugs/t3-no-orphans.md)
- [T3: `retry_storm` failed when its clients waited for a core](bugs/t3-retry-storm-waited-for-a-core.md)
- [T3: the promise check could start a node twice](bugs/t3-the-check-starts-a-node-twice.md)
- [T4: fixes with no test, and modules that were never mutated](bugs/t4-fixes-with-no-test.md)
- [T5: the simulator's checker took `key_expired` for "had no effect"](bugs/t5-key-expired-taken-for-no-effect.md)
- [T6: dependencies had never been checked against advisories](bugs/t6-advisories.md)
- [One worker's takes shut other callers out](bugs/takes-shut-other-callers-out.md)
- [A task of a failed try wrote into the next](bugs/task-of-a-failed-try-wrote-into-the-next.md)
- [A gateway gave a frame 10 s, however steadily it came](bugs/ten-seconds-for-a-frame.md)
- [Three tests depended on the machine's speed](bugs/tests-that-depended-on-speed.md)
- [Text that EUC_JP alters stalled the outbox and stopped the shard](bugs/text-that-euc-jp-alters.md)
- [The adapter ran a function that another role had planted](bugs/the-adapter-ran-a-planted-function.md)
- [The alert for a queue with no workers stayed silent](bugs/the-alert-for-no-workers-stayed-silent.md)
- [The promise check could take a shard's current disk for its old one](bugs/the-check-swaps-in-a-current-disk.md)
- [The promise check's own faults came late, or were made milder](bugs/the-checks-faults-come-late.md)
- [The console's key for a change had no time](bugs/the-consoles-key-had-no-time.md)
- [The end of an outage moved streams](bugs/the-end-of-an-outage-moves-streams.md)
- [The last wrong endings](bugs/the-last-wrong-endings.md)
- [The outbox missed rows whose jobs were lost](bugs/the-outbox-missed-lost-rows.md)
- [The simulator's referee counted a superseded heartbeat](bugs/the-referee-counted-a-superseded-heartbeat.md)
- [The scrub never reached the keys that are kept for good](bugs/the-scrub-never-reached-kept-keys.md)
- [The lab's slow link was not always slow](bugs/the-slow-link-was-not-always-slow.md)
- ["It can lose 2 more", with two hung disks](bugs/the-status-counted-hung-disks.md)
- [The throttle took a starved applier for a full one](bugs/the-throttle-took-a-starved-applier-for-a-full-one.md)
- [The upgrade from 0.1.0 passed its check, and filled the disk](bugs/the-upgrade-passed-its-check-and-filled-the-disk.md)
- [Three tests failed by chance](bugs/three-tests-failed-by-chance.md)
- [Three workloads miss their own limits at full size](bugs/three-workloads-miss-their-limits.md)
- [Ticks from after a restored cluster's start are lost if it was down before the reopening](bugs/ticks-after-a-restore-are-lost.md)
- [Timers and a key's line wait for each other on a full disk](bugs/timers-and-a-line-deadlock-on-a-full-disk.md)
- [A second restore under a slow clock reused fencing tokens](bugs/tokens-after-a-second-restore.md)
- [Fencing tokens repeated after a return to other disks](bugs/tokens-repeated-after-a-return-to-other-disks.md)
- [`orphan-suffix` made too few orphans at full size](bugs/too-few-orphans-at-full-size.md)
- [One item of 19 bytes stopped every replica](bugs/two-bodies-stopped-every-replica.md)
- [Keys in a query that are not UTF-8 can become one key](bugs/two-keys-in-the-query-become-one.md)
- [Two incidents filled no queue](bugs/two-outside-checks-filled-nothing.md)
- [Two restores shared a lineage](bugs/two-restores-shared-a-lineage.md)
- [Two restores with the same `--epoch-above` got the same epoch and tokens](bugs/two-restores-with-one-epoch.md)
- [Two lab runs that began together shared their witnesses](bugs/two-runs-with-one-name.md)
- [An error came after 2 s when a link fell silent late in a replica's hold](bugs/two-waits-add-up.md)
- [Any token could hold many times the memory that was counted](bugs/uncounted-memory.md)
- [The upgrade from 0.1.0 holds up requests](bugs/upgrade-from-0-1-0-holds-up-requests.md)
- [An upload over a gateway's thin link costs its workers their leases](bugs/upload-costs-other-workers-leases.md)
- [Voters depose the distant replica that they have just elected](bugs/voters-depose-a-distant-winner.md)
- [Votes' details filled the disks](bugs/votes-filled-the-disks.md)
- [W1: a cancellation that was answered `not_found` ended a later job](bugs/w1-late-cancellation.md)
- [W10: `gavel worker` failed jobs unrun when it was short of open files](bugs/w10-short-of-open-files.md)
- [W11: jobs went to a worker whose connection had closed](bugs/w11-jobs-for-a-closed-worker.md)
- [W12: the example oversold after an order for a negative quantity](bugs/w12-negative-quantity.md)
- [W13: `null` was not a result over HTTP, and an unused backoff was not compared](bugs/w13-the-same-request.md)
- [W14: a shard on an old disk answered its own reads](bugs/w14-reads-from-an-old-shard-disk.md)
- [W15: a stream that was left went on sending, and ended the wrong calls](bugs/w15-streams-that-were-left.md)
- [W16: two safety alarms in collapsed crowd runs](bugs/w16-alarms-amid-the-final-reads.md)
- [W2: a transaction committed on a vote that was known to be lost](bugs/w2-commit-on-a-lost-vote.md)
- [W3: an `at_most_once` job ran twice across a restore](bugs/w3-delayed-job-runs-again-after-a-restore.md)
- [W4: a timed key from a fast client was applied twice across a restore](bugs/w4-fast-clients-key-runs-again.md)
- [W5: a newcomer that was formatted by mistake served as the same cluster](bugs/w5-a-newcomer-formatted-by-mistake.md)
- [W6: two timed keys shared a digest](bugs/w6-two-keys-with-one-digest.md)
- [W7: the PostgreSQL shard called a new function with the old one's types](bugs/w7-old-argument-types.md)
- [W8: `gavel worker` recorded success without the output](bugs/w8-output-in-a-filter.md)
- [W9: a program under `timeout` outlived its attempt](bugs/w9-a-program-that-leaves-its-group.md)
- [A batch that waited for its jobs failed with no fault](bugs/waiting-batch-had-no-window.md)
- [Callers that left, or claimed again, left things behind](bugs/what-callers-leave-behind.md)
- [Idle streams kept a slow leader, and four more faults of the crowd's fixes](bugs/what-congestion-excused.md)
- [Three bugs that the fixes to disks left open](bugs/what-is-left-of-full-and-torn-disks.md)
- [What reads a branch too early](bugs/what-reads-a-branch-too-early.md)
- [Two rules for who admits a replica](bugs/who-admits-a-replica.md)
- [A worker kept its revoked token's queues](bugs/worker-keeps-a-revoked-tokens-queues.md)
- [X1: a witness that is restored together with its disk](bugs/x1-a-witness-restored-with-its-disk.md)
- [X2: what a restore cannot know](bugs/x2-what-a-restore-cannot-know.md)
- [X3: after a restore, a delayed job starts late by the backup's age](bugs/x3-a-delayed-job-is-late-after-a-restore.md)
- [X4: a dead shard delays transactions that need rows which its own have locked](bugs/x4-a-dead-shard-holds-up-others.md)
