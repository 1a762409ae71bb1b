# Review: lasting witnesses by default, the lane for bulk data, and the stop that waits

By somebody who wrote none of it. All runs had debug builds, on two to four cores of a very busy machine, so the times compare only with each other.

## What broke

### A backup that was written over both files lost a saved job

The witness told a copy by its inode and birth time. `cp -a backup/. /var/lib/` and `rsync --inplace` keep both, and the installer's two folders are neighbours there.
In `witness_restored_in_place` the old disk made a majority with a replica that had been away. With the witness in memory, as was the default, that restore was caught.

| option | |
| --- | --- |
| compare the file's ctime with a time in the record | `chown` and SELinux's relabelling change it too, perhaps at each start of a container. The witness would then silently be useless |
| move to a new file at each start | it misses a backup of a running replica, which is the usual one |
| and at each clean stop | it misses a crash, which is when one restores |
| **at each start, and each minute** | chosen. It costs a new file and one more sync a minute, whose delay was not measured |

If the move fails, as on a full disk, the witness is written where it is. Left uncaught: a copy from the replica's last minute that is written in place, and snapshots of both devices.
The guarantees still said "restore disks only, and boot from them", which under the new default is the way to lose work. That is corrected.

### Helm's documented upgrade wedged the StatefulSet

The guide said to delete the StatefulSet with `--cascade=orphan`, and that `helm upgrade` would then replace the pods. On a real API server it replaced none.
The controller first tries to give each old pod the new claim, which is forbidden, and gives up. `--reuse-values` also rendered `--lasting-witness=` with no value, on which a replica exits.

The chart now looks the StatefulSet up, and keeps its claims. Switching is a step of its own, which deletes the pods from 0 upwards, and a test follows it.
A tool that only renders the chart cannot look anything up; the API server refuses its change, and the guide says what to set.

### The election after a large job had two causes

We printed the leader's socket queues twice a second, with five replicas at 2 Mbit/s.

1. **The pacer's window ran away.** It steered by the kernel's round trip, which leaves out what waits in the socket. Each socket came to hold 250 KB, which is four seconds of its share of the link, and heartbeats queued behind that.
   Counting that queue kept each socket mostly at 5 to 20 KB. We expected that to end the election, and it did not.
2. **Only pulses were dropped behind the job.** About 100 KB of other messages followed it on each connection, Raft's own heartbeats among them. Now only the last of each kind is kept, and of bulletins.

With both, there was no election in 3 runs of 3, nor in 3 with nine replicas at 10 Mbit/s. The second was not tried without the first.

| catching up, with TLS | before the first, s | after |
| --- | --: | --: |
| 30 MB at 100 Mbit/s | 2.9, 2.9 | 3.0 |
| 20 MB at 100 Mbit/s, beside 16 Mbit/s of new jobs | 2.7, 2.8 | 2.9 |
| 150 MB at 1 Gbit/s | 2.0, 2.3 | 2.2 |
| 150 MB with no limit | 1.9, 1.2 | 1.2 |

## What held

- Three replicas rolled under load from 0.3.0 to lasting witnesses, back, and forward again. No job was lost, each stop took under 0.1 s, and no gap between answers reached 20 ms.
- A backup was restored beside the lost cluster's lasting witnesses, with no `--witness` given to `restore`, as the guide has it.
- Stopping all three at once, while one was seconds behind, took 0.4 s. By reading, `gavel dev` kills its replicas after 1.5 s, and the unit, Compose and the chart allow 30 s.
- The Compose and Helm tests in `deploy/tests` pass, on an image that was made from a dynamically linked debug build.
- By reading only: one rule depends on the order of a pulse and an append, and appends' commit indexes never fall within a run, so lowering `applied` to the first waiting one is enough.
  A leader stays for a laggard only while no other replica could win, and for a large job only while its followers hear bytes, and may still give it up as thin.
- Tests that the change touched are as strict as before.

## Not tried

The pacer on a long path, or with jitter or loss. Real volume snapshots, Docker and systemd.
