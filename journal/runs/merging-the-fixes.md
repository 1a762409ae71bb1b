# Merging the fixes for wrong answers

The fixes for shards, old disks, restores, jobs and the SDKs were written side by side, each tested by itself. The first whole run of the tests, on b011c41, had a load average of 70 to 270. It found what they did to each other:

| failed | cause | fix |
| --- | --- | --- |
| two planted bugs | their text had moved | planted again; all were then caught, on 39b44f2 with that change |
| `random_faults_break_no_promise`: 78 groups grown, of the 100 demanded | groups that had grown under format 4 took over most growing seeds | a third of the plain seeds grow, and not a fifth. The demand is unchanged |
| restoring seed 3000000649 | an operator's word was taken for a restored disk that had heard no second clock | b91eb11 |
| four fixture tests | an unanswered `~1~` key that was never saved is now a new key, and rightly refused | the test expects that |
| the metrics' end-to-end test | it grew a group of one | it replaces the replica |
| a gateway's list of failed jobs was empty | the job had been retried, and now leaves the list | the test lists before and after |
| the refusal of a transaction whose job is on record | its new text no longer said that the job may have run | the text; the test is unchanged |
| `test_lineage.py` | it sent a new key on a stream that it had just cut, which is rightly `outcome_unknown` | it first waits for the calls that were open |
| three lab runs that are short of packets, `trusting_an_old_disk_is_caught`, and the outside check's `restore` | the generators ran 2 to 14 s late, and faults 1.3 s or more | none. The lab's passed unchanged on eced178, on 16 cores that were less busy |

`trusting_an_old_disk_is_caught` takes its copy at a fixed time, so faults that are over a second late come after it, and the survivors then catch the old disk.

## The reproductions

Each fault had a script that failed on 1ceb87d. On 9a7e85d, 36 of the 37 that start their own cluster passed as written. The one for synced renames restores a group of one beside a running cluster, which is now refused; with `--drill` and `--now` it passed.
Six more are in `regressions/cases/`. `two_old_disks_of_five_pass_for_three` now brings the absent voter back for each addition, since growth without it is refused.

## Read a second time

These changes came from reviews, or from failing seeds, and were only read afterwards, with nothing found: holding format 4's unstarted jobs; receipts without a time; the PostgreSQL watchdog's timeline; early heartbeats; and the simulator's disk whose witness follows it back.

One gap was left as it is. `settle` tells two transactions under one key by a gap in their parts' numbers. Two with no gap would pass for one.
That needs a key that was used twice although its first decision never reached the shard, and no schedule for it was found or tried.

## The whole run on a quiet machine

On b2d6aa7, `dev_starts_gateways_which_serve…` failed. It retried a job twice beside a worker that fails every job, and expected a duplicate. The first retry had failed in between, so the second followed the chain, as it should.
The test now stops that worker first, and its assertions are unchanged. Nobody else has reviewed that.
