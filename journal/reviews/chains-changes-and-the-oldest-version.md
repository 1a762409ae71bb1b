# Chains of retries, recorded changes, and the oldest version served

A model that had not written these changes read the code behind each promise, and aimed at what it read. All runs were on debug builds, on a busy machine.

## What broke

| | how it was found | now |
| --- | --- | --- |
| **A backup of version 5 could have a doubt aborted that a later shard might commit.** The cluster is raised before it serves, so the known issue about version 5's rules had been deleted. But a restore runs before any leader does, and takes the census only at version 6. The upgrade's own first step makes such a backup | by reading each use of the version outside `apply`, and then shown on real processes | the backup is raised first. `backup_of_version_5_misses_a_later_shard` |
| **A dropped result had become empty,** for all four of 0.3.0's programs and over HTTP. Their documents promise a note | named by its author | the note stays, in every SDK, beside the flag. Hiding it only in new SDKs was the other choice, and would have broken the same programs when they upgraded |
| **A late cancellation could end a later retry** | named by its author. Callers that did not know of chains were exposed too | [only callers follow a chain](../bugs/cancelling-missed-the-retry.md), which deleted a file |
| **Records of changes had no bound.** On a full disk, 50 puts left 50 | named by its author | [none is left once follow-ups are refused](../decisions/changes-are-remembered-as-keys.md). `changes_fill_a_full_disk` |
| **The new command could not list a survivor that ran 0.3.0,** which refuses the field `stale` | by asking what each new field meets during a roll | it is sent only to a replica that knows it. `new_command_cannot_list_the_last_release` |
| **Behind HAProxy's defaults, an at-most-once job is still lost** | only the guide had changed | [open](../bugs/a-take-outlived-its-worker-behind-a-balancer.md), and marked |

## What held

- **A stalled replica.** A follower's applying thread was stopped for about 1.27 s at a time. Release 0.3.0 lost a healthy worker's job in four runs of five, or 4 of 112 stalls. This build lost none in 286.
  The first run of 0.3.0 passed all of its 58, so one passing run proves little.
- **Other ways to forget a participant.** None was found, by reading. Every closing passes through the handler's `interruption`, no frame's status is merged or dropped on its way, and each change of home has participants claim again.
- **The raise from version 5:** with one replica of three down, from format 5, and from format 4 with its copied disks trusted; and in a roll of 0.3.0 that was still at 5. That waits with its reason while 0.3.0 leads, and ends at 6.
  A guess that a leader could log version 6 after 7 was wrong: it proposes only once it has applied its own opening entry.
- **Late copies of a recorded change,** in a new scenario of the simulator, through a failover, a restart of all, and a lost disk. It fails without the check of recent keys. Its random campaigns still send none.
- **Keys that add to a tick's.** A schedule's name has no `@`, so no tick's own key looks like one.
- **The outside check,** with seed 1, through both kinds of gateway: `schedules_across_failovers`, `schedules_across_a_restore`, `job_is_retried_by_many_hands` and `results_are_awkward`.
- **Rewritten tests.** The case of the page with no index deletes every index, with the same limits, and has 597 of 600 keys refused. The tests of drills and of released SDKs lost only assertions about what was deleted.

## Read, and not tried

- The new command no longer says that it knows drills, so a drill that runs 0.3.0 gives it no status. It fails safe, and 0.3.0's command works.
- If a queue has a `*` in its own name, a resent change can be refused as a pattern after its first copy has lifted the last limit.
