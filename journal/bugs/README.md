# Bugs

Every bug that was known at e58a434, by class, and as *new* those that were found up to 1ceb87d, with their state then. [The journal's index](../README.md#bugs) has the later ones too. Each page says how it showed, its cause, the fix, the test and the cost.
Whatever is still open in Gavel itself is in the [known issues](../../docs/known-issues) or the [limits](../../docs/reference/limits.md), with a test that is [expected to fail](../../regressions/README.md#expected-failures) unless it says that there is none.

## L. Saved work is lost

| | what happened | state |
| --- | --- | --- |
| L1 | [a moved replica voted on the directory that it had left](l1-a-directory-that-was-left.md) | fixed, but for a known issue |
| L2 | [a disk from a smaller group served alone](l2-a-disk-from-a-smaller-group.md) | fixed, but for a known issue |
| L3 | [damage in the log was taken for a torn end](l3-damage-taken-for-a-torn-end.md) | fixed |
| L4 | [two backups to one file replaced the last good one with a broken one](l4-two-backups-to-one-file.md) | fixed |
| L5 | [the PostgreSQL shard lost applied work after a reload](l5-synchronous-commit-reloaded.md) | fixed |
| L6 | [the PostgreSQL shard answered for work that its standby lacked](l6-cancelled-wait-for-the-standby.md) | fixed |
| L7 | [a `lost` job was deleted before anybody had settled it](l7-lost-job-is-deleted.md) | fixed |
| L8 | [the last replica set aside the only copy](l8-the-only-copy-set-aside.md) | fixed |

## W. A wrong answer, or a second effect

| | what happened | state |
| --- | --- | --- |
| W1 | [a cancellation that was answered `not_found` ended a later job](w1-late-cancellation.md) | fixed |
| W2 | [a transaction committed on a vote that was known to be lost](w2-commit-on-a-lost-vote.md) | fixed |
| W3 | [an `at_most_once` job ran twice across a restore](w3-delayed-job-runs-again-after-a-restore.md) | fixed |
| W4 | [a timed key from a fast client was applied twice across a restore](w4-fast-clients-key-runs-again.md) | fixed, but for a known issue |
| W5 | [a newcomer that was formatted by mistake served as the same cluster](w5-a-newcomer-formatted-by-mistake.md) | fixed |
| W6 | [two timed keys shared a digest](w6-two-keys-with-one-digest.md) | fixed |
| W7 | [the PostgreSQL shard called a new function with the old one's types](w7-old-argument-types.md) | fixed |
| W8 | [`gavel worker` recorded success without the output](w8-output-in-a-filter.md) | fixed |
| W9 | [a program under `timeout` outlived its attempt](w9-a-program-that-leaves-its-group.md) | fixed, but for a known issue |
| W10 | [`gavel worker` failed jobs unrun when it was short of open files](w10-short-of-open-files.md) | fixed |
| W11 | [jobs went to a worker whose connection had closed](w11-jobs-for-a-closed-worker.md) | fixed |
| W12 | [the example oversold after an order for a negative quantity](w12-negative-quantity.md) | fixed |
| W13 | [`null` was not a result over HTTP, and an unused backoff was not compared](w13-the-same-request.md) | fixed |
| W14 | [a shard on an old disk answered its own reads](w14-reads-from-an-old-shard-disk.md) | fixed |
| W15 | [a stream that was left went on sending, and ended the wrong calls](w15-streams-that-were-left.md) | fixed |
| W16 | [two safety alarms in collapsed crowd runs](w16-alarms-amid-the-final-reads.md) | explained |
| new | [a Python worker started jobs that had been cancelled seconds before](a-cancelled-python-job-starts.md) | fixed |
| new | [a forked child that left its Python handler went on as the worker](a-forked-child-goes-on-as-the-worker.md) | fixed |
| new | [a second restore under a slow clock reused fencing tokens](tokens-after-a-second-restore.md) | fixed, but for a known issue |

## S. Security

| | what happened | state |
| --- | --- | --- |
| S1 | [workers' claims exhausted every replica's memory](s1-workers-claims-exhaust-memory.md) | fixed |
| S2 | [small reads built gigabytes of answers](s2-answers-multiply.md) | fixed |
| S3 | [the remedy for a stolen certificate left the thief connected](s3-thief-outlasts-the-remedy.md) | fixed |
| S4 | [a gateway voted as a shard whose token was revoked](s4-a-revoked-shard-votes.md) | fixed |
| S5 | [any token could keep itself from being revoked](s5-a-token-that-cannot-be-revoked.md) | fixed |
| S6 | [one gateway's token cut off the others, and exhausted a replica](s6-one-gateway-cuts-off-the-rest.md) | fixed |
| S7 | [a viewer kept every shard and worker from attaching](s7-a-viewer-locks-out-participants.md) | fixed |
| S8 | [unread answers piled up](s8-unread-answers.md) | fixed |
| S9 | [calls that only waited got all other work refused](s9-waits-refuse-all-work.md) | fixed |
| S10 | [with very many queues, each read of `/metrics` cost an election](s10-many-queues-stall-a-scrape.md) | fixed |
| S11 | [shards' names were unbounded, and kept for good](s11-shards-for-ever.md) | fixed |
| new | [a transaction named the shard that had taken a forgotten one's place](a-forgotten-shards-name.md) | fixed |
| S12 | [a stranger's handshakes stopped service on open streams](s12-a-strangers-handshakes.md) | fixed |
| new | [any token could hold many times the memory that was counted](uncounted-memory.md) | fixed |
| new | [sorting the admission queue made a flood take more memory](a-flood-took-more-memory.md) | fixed |
| new | [a viewer's reads of a large record held up every write](reads-hold-up-writes.md) | fixed |
| new | [a worker's flood of reports stopped its replica from serving](a-flood-of-reports.md) | fixed |
| new | [repeating the key of a large record held up every write](repeated-keys-hold-up-writes.md) | fixed |
| new | [a viewer's lists and histories took memory and the disk without bound](lists-without-bounds.md) | fixed |
| new | [after a restore, shards' lists of parts had no bound](inventories-without-bound.md) | fixed |
| new | [one token could use up the room for lists](one-token-takes-the-room-for-lists.md) | fixed; several tokens together still can |
| new | [after a restore, one shard's list got every transaction refused for good](a-list-fills-the-backlog.md) | fixed |
| new | [a viewer's flood of reads got writes and cancellations shed](reads-get-writes-shed.md) | fixed |
| new | [padded reads got other tokens' reads shed](padded-reads.md) | fixed |
| new | [callers that left, or claimed again, left things behind](what-callers-leave-behind.md) | fixed |

## H. A crash, a hang, or work that is stuck

| | what happened | state |
| --- | --- | --- |
| H1 | [a follower with a hung disk counted as present](h1-a-hung-disk-counted-as-present.md) | fixed |
| H2 | [one follower's hung disk filled the disk of each leader in turn](h2-a-hung-follower-filled-the-leaders.md) | fixed |
| H3 | [expired keys stayed on the disk once the store passed 256 MiB](h3-expired-keys-stayed-on-disk.md) | fixed |
| H4 | [no replica could be rebuilt while the leader stepped over expired keys](h4-expired-keys-blocked-a-rebuild.md) | fixed |
| H5 | [slow commits or recurring elections stopped every deadline](h5-deadlines-never-end.md) | fixed, but for a known issue |
| H5 | [a dead worker kept its jobs while elections recurred](h5-a-dead-worker-outlived-every-leader.md) | fixed, but for a known issue |
| H6 | [with slow disks all round, leaders stepped down for ever](h6-slow-disks-all-round.md) | fixed, but for a known issue |
| H7 | [dispatches had no flow control](h7-dispatches-without-flow-control.md) | fixed |
| H8 | [one wrong clock spoiled a new cluster](h8-one-wrong-clock.md) | fixed, but for a known issue |
| H9 | [a fast clock spoiled a backup, or a restore](h9-restores-and-fast-clocks.md) | fixed, but for a known issue |
| H10 | [a gateway that lost its large packets held calls for good](h10-a-gateway-that-loses-large-packets.md) | fixed |
| H11 | [a gateway forgot the majority's addresses](h11-forgotten-replicas.md) | fixed |
| H12 | [a paused gateway made its home refuse everybody's large answers](h12-a-paused-gateway-takes-all-large-answers.md) | fixed |
| H13 | [a large payload on a thin link was sent again for ever](h13-large-frames-on-thin-links.md) | fixed, but for a known issue |
| new | [a slow download held up a Python worker's heartbeats](a-download-held-up-heartbeats.md) | fixed |
| new | [a stranger's slow handshakes shut out new connections](slow-handshakes-shut-the-door.md) | fixed |
| new | [a gateway gave a frame 10 s, however steadily it came](ten-seconds-for-a-frame.md) | fixed |
| new | [replicas that were cut off from a living leader were slow to replace it](backoff-beside-a-living-leader.md) | fixed |
| H14 | [a full queue never drained if its jobs finished by enqueueing another](h14-full-queue-never-drains.md) | fixed |
| H15 | [a reboot waited for a newcomer that never came](h15-a-newcomer-that-never-came.md) | fixed, but for a known issue |
| H16 | [a rotten table of keys that a compaction met stopped the replica at every start](h16-a-rotten-table-stopped-every-start.md) | fixed |
| H17 | [rot in log that the leader no longer needed made it discard its whole disk](h17-rot-in-spare-log.md) | fixed |
| H18 | [listing failed jobs in a loop rewrote the whole key store](h18-listing-rewrote-the-store.md) | fixed |
| H19 | [a backup ignored `--timeout`](h19-backup-ignored-its-timeout.md) | fixed |
| H20 | [stuck confirms, or a slow deferred trigger, stopped the PostgreSQL shard](h20-stuck-confirms.md) | fixed |
| H21 | [the Python worker took jobs and never ran them](h21-python-handlers-threads.md) | fixed |
| H22 | [Python's `transact` deadlocked on a generator](h22-python-transact-deadlocks.md) | fixed |
| H23 | [a fork in a Python handler stopped the worker, or aborted the child](h23-forks-in-a-python-handler.md) | fixed |
| H24 | [a slow transfer's buffers were bounded in number, and not in size](h24-a-slow-transfer-pinned-buffers.md); [one entry could outlast the failure timeout](h24-long-entries.md); [a program whose only address was cut off](h24-the-only-address.md); [a slow link passed for a long one](h24-a-slow-link-passed-for-distance.md); [what the journal admitted](h24-what-the-journal-admitted.md) | partly fixed |
| new | [a Python worker whose queues were an enum did not start](a-python-workers-own-types.md) | fixed |

## P. Another promise is broken

| | what happened | state |
| --- | --- | --- |
| P1 | [a crowd collapsed gateways that were short of packets](p1-the-crowd.md) | partly fixed |
| P1 | [links that were made through a full queue carried nothing](p1-links-in-a-full-queue.md) | fixed; partly for embedded gateways |
| P1 | [slow calls, ignored dials and late errors: the last attempts](p1-what-did-not-help.md) | open |
| P2 | [one congested seed in 300 missed the 5 s](p2-congested-seeds.md) | fixed |
| new | [the new search filled gateways' networks during an outage](dials-fill-an-outage.md) | fixed |
| new | [a caller that alone could reach a gateway heard no news of it](a-caller-that-alone-can-reach-a-gateway.md) | fixed, but for two known issues |
| new | [a gateway that was cut off passed for congested](a-cut-passes-for-congestion.md) | fixed |
| new | [the end of an outage moved streams](the-end-of-an-outage-moves-streams.md) | fixed |
| new | [a silent stream hid the only gateway that served](a-silent-stream-hides-its-gateway.md) | fixed |
| new | [a long greeting in pieces was never taken](a-greeting-in-pieces.md) | fixed |
| new | [idle streams kept a slow leader, and four more faults of the crowd's fixes](what-congestion-excused.md) | fixed, but for a known issue |
| new | [a trusted disk was taken for stale](a-trusted-disk-under-a-slow-clock.md) | fixed |
| new | [a replica that was behind refused a sound `add`](an-add-refused-by-a-replica-that-is-behind.md) | fixed |
| new | [an election beside a hung disk took 3 s](an-election-beside-a-hung-disk.md) | fixed |
| P3 | [the search for another gateway outlasted the lease and the 5 s](p3-slow-search.md) | fixed, but for known issues, which have rows of their own |
| P3 | [a token that lied in a shared search slowed the others](p3-a-token-lies-in-a-shared-search.md) | fixed, but for a known issue |
| new | [overlapping attempts starved each other](attempts-starve-each-other.md) | fixed |
| new | [a short lease ran out before a failed gateway was left](a-short-lease-and-a-silent-gateway.md) | fixed, but for a known issue |
| P4 | [a provisional notice hid a gateway's silence](p4-provisional-notice.md) | fixed |
| P5 | [`retry-storm` failed at full size](p5-retry-storm-at-full-size.md) | the test was wrong, and is replaced |
| new | [gateways took turns to try a slow follower](gateways-take-turns-at-a-slow-follower.md) | partly fixed |
| new | [three workloads miss their own limits at full size](three-workloads-miss-their-limits.md) | open; fixed for a slow follower on real disks |
| P6 | [a follower that could not send to the leader said that it was ready](p6-a-follower-that-the-leader-cannot-hear.md) | fixed |
| P7 | [an election that needed one slow disk took 20 s and more](p7-an-election-beside-a-slow-disk.md) | fixed, but for a known issue |
| P8 | [a leader that was starved, or slow from its election, stayed for 30 s](p8-a-slow-leader-that-stayed.md) | fixed, but for a known issue |
| P9 | [gateways kept returning to a slow follower](p9-returning-to-a-slow-follower.md) | fixed |
| P10 | [a stream never got its `Welcome`](p10-lost-welcome.md) | fixed |
| P11 | [unserved queues, or dead shards, got healthy ones' work refused](p11-stuck-work-refuses-all-work.md) | fixed |
| P12 | [votes' details took memory past `--backlog-mib`](p12-vote-details-pass-the-backlog.md) | fixed |
| P13 | [a busy, healthy worker lost its lease](p13-a-busy-worker-loses-its-lease.md) | fixed, but for a known issue |
| P14 | [one job of 1 MB deposed the leader on thin links](p14-a-large-job-deposed-the-leader.md) | fixed, but for a known issue |
| P15 | [a majority that needs a laggard saves nothing until that has caught up](p15-a-laggard-in-the-majority.md) | open; the wait no longer grows with the keys that are kept |
| P16 | [a majority on intact disks does not serve after a reboot, while a replica is missing](p16-a-rebooted-majority.md) | fixed where there is a second device; open otherwise |
| new | [a restored replica with `--trust-disk` chose its first epoch by its own clock](a-restored-disk-was-trusted.md) | fixed |
| new | [two restores with the same `--epoch-above` got the same epoch and tokens](two-restores-with-one-epoch.md) | fixed |
| new | [a dead run's claim unseated a sound replica](a-dead-claim-unseats-a-sound-replica.md) | open |
| new | [an unseated replica hid its log from a roll call](an-unseated-replica-hid-its-log.md) | fixed |
| new | [a directory that was left made up a majority](a-left-directory-made-up-a-majority.md) | fixed |
| new | [a mark broke the log's replay after damage](a-mark-broke-replay-after-damage.md) | fixed |
| new | [a newcomer's queue stopped all writes](a-newcomers-queue-stopped-writes.md) | fixed |
| new | [a starved replica sat on its workers' heartbeats](a-starved-replica-sat-on-heartbeats.md) | fixed |
| new | [a thin leader's long message stopped all writes](a-long-message-stopped-all-writes.md) | fixed |
| P17 | [a call on a silent stream could wait over 2 s for its error](p17-late-errors.md) | fixed |
| new | [a command waited for a stalled replica until its timeout](a-command-stays-with-a-stalled-replica.md) | fixed |
| new | [healthy workers lost their leases while their homes could not reach the leader](leases-ended-behind-a-wedged-home.md) | fixed, but for a known issue |
| new | [a healthy PostgreSQL shard passed for gone](a-busy-shard-passed-for-gone.md) | fixed |
| new | [an election brought back a shard that was gone](an-election-brought-back-a-gone-shard.md) | fixed |
| new | [an election changed how long a lease waits for a replica](an-election-changed-the-wait-for-a-replica.md) | fixed |
| new | [results that waited for transactions took memory past `--backlog-mib`](results-pass-the-backlog.md) | fixed |

## X. Limits that are beyond repair

| | what happened | state |
| --- | --- | --- |
| X1 | [a witness that is restored together with its disk](x1-a-witness-restored-with-its-disk.md) | open |
| X2 | [what a restore cannot know](x2-what-a-restore-cannot-know.md) | fixed for a caller or a gateway that stays up; the rest is open |
| X3 | [after a restore, a delayed job starts late by the backup's age](x3-a-delayed-job-is-late-after-a-restore.md) | open |
| X4 | [a dead shard delays transactions that need rows which its own have locked](x4-a-dead-shard-holds-up-others.md) | open, and made rarer |

## T. Tests that were eased, fail now and then, or are missing

| | what happened | state |
| --- | --- | --- |
| T1 | [the promise check excused broken promises](t1-a-verdict-that-excused-a-gap.md) | fixed |
| T2 | [fault tests that had been eased](t2-eased-tests.md) | partly restored |
| T3 | [the promise check could start a node twice](t3-the-check-starts-a-node-twice.md) | fixed |
| T3 | [`retry_storm` waited for a core](t3-retry-storm-waited-for-a-core.md) | it runs alone |
| T3 | [a fault that began late was shorter](t3-late-faults-were-shorter.md) | fixed |
| T3 | [an orphan test could have no orphans](t3-no-orphans.md) | fixed |
| T3 | [a failed run's logs could be lost](t3-a-failed-run-lost-its-logs.md) | fixed, as was [the laggard that did not serve](../decisions/catching-up.md#a-laggard-that-never-arrived) |
| new | [a test read one replica's view after waiting for another's](a-test-waits-for-the-wrong-view.md) | fixed |
| new | [the promise check's own faults came late, or were made milder](the-checks-faults-come-late.md) | fixed, unless its cores are shared |
| new | [the promise check could take a shard's current disk for its old one](the-check-swaps-in-a-current-disk.md) | fixed |
| new | [an error came after 2 s when a link fell silent late in a replica's hold](two-waits-add-up.md) | fixed |
| new | [a backlog of refused calls outlasts a seed](a-backlog-outlasts-a-seed.md) | open |
| new | [three seeds miss the 5 s under budgets that no server has](../runs/fresh-seeds.md#twenty-thousand-around-the-last-change-to-leases) | open |
| new | [a test killed a restored cluster's newcomer before it had its vote](a-test-killed-a-newcomer-before-its-vote.md) | fixed |
| new | [a test's listener outlived its step, now and then](a-test-keeps-a-port.md) | fixed, by inference |
| new | [two lab runs that began together shared their witnesses](two-runs-with-one-name.md) | fixed, by inference |
| new | [`orphan-suffix` made too few orphans at full size](too-few-orphans-at-full-size.md) | the test was wrong, and is replaced |
| T4 | [fixes with no test, and modules that were never mutated](t4-fixes-with-no-test.md) | the tests are added; only 126 chosen mutants were run |
| T5 | [the simulator's checker took `key_expired` for "had no effect"](t5-key-expired-taken-for-no-effect.md) | fixed |
| T6 | [dependencies were not checked against advisories](t6-advisories.md); a late command and two lost leases were never explained | checked up to August 2026; the rest is open |

[What the fixes cost together, and the runs at full size](../runs/cost-of-the-fixes.md). [The original scripts, run again](../runs/original-scripts.md).
