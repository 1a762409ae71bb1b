# The witness lasts by default, and a stopping replica leaves no mark with its peers

## The problem

With one replica of three down, replacing a pod stopped writes until the first was back. [The proof](../bugs/p16-a-rebooted-majority.md) that an intact disk cannot be told from an old one holds, so the replica needs evidence.
`--lasting-witness` gave it, but was off everywhere, and nothing said so before the day that it mattered. [The reason](containers.md#the-witness) was that backup tools restore volumes together, and an old disk then passes for current.

## What makes a witness worth having

It must not go back with *one replica's* data. If the whole cluster goes back, as when a namespace or Compose's machine is restored, all answer the roll call, and a witness in memory shows nothing either.

| | where it is | what would set it back with the data | what stands in the way |
| --- | --- | --- | --- |
| `deploy/install` | the system's disk, since the guide gives the data a disk of its own | an image of the whole machine | only a warning, and [what the others remember](remembering-what-each-replica-stored.md) |
| Compose | a folder in the user's state directory | a backup of the whole home | a restored file is recognised. A snapshot of the file system takes all three back |
| Helm | a second claim | a tool that restores both claims | the claim is labelled for Velero to skip, and a restored file is recognised. Two restored volume snapshots are not |

**A restored file is recognised** because a lasting witness now records its own inode and birth time, after the fields that 0.3.0 reads. A copy counts as no witness. On 0.3.0 the copy made its replica a follower at once.
A file that is overwritten in place keeps both, so the witness [moves to a new file](../reviews/witnesses-and-the-bulk-lane.md) each minute. A snapshot of a device is not recognised. So the default is a little less safe against one operator's mistake, an image of a machine that is put back, which used to count as a reboot. The guide says to delete the witness then.

The replica refused a lasting witness on the data's device. Two folders of a Compose machine, and two claims of a local provisioner, share one, so those give `--witness-shares-device`.
Comparing mounts instead would have needed no flag, but systemd's sandbox makes a mount of every writable folder, which would have ended the check for those who need it.

On a machine with one disk, the installer warns and leaves the witness in memory. Refusing would have broken its upgrade, and a witness beside the data would be a false one.

**The cost** is a second sync in each write, after the log's. It was not measured again: [an earlier run](../runs/failover-and-capacity-against-0-1-0.md) has it. The benchmarks start replicas by hand, and so do not pay it.

## The other cure: leaving the mark with peers

A replica that stops cleanly could give its witness's mark to its peers, and take it back after the reboot. That needs no device and no sync. Three forms were put into the simulator, in commit `2f57f7e9`, with marks kept in the peers' memory and given up when taken.

| who keeps it | a planned reboot in a bare majority | an old disk, after a reboot | an old disk, after a restart | a restart as the keeper and another die |
| --- | --- | --- | --- | --- |
| every peer | serves | **two leaders of an epoch** | **the same** | serves |
| one peer | serves | safe | **the same** | serves |
| one peer, and the replica deletes its own witness | serves | safe | safe | **does not serve** |

**The schedule,** of five. `c` stops cleanly, its peers keep its mark, and its disk is copied. `d` and `e` are cut off. `c` reboots, takes the mark back from `a` and `b`, and saves X with them.
Then `a` and `b` are cut off, and `c` reboots on the copy. `d` and `e` still have the mark, which the copy matches, so the three serve without X. Only one disk was lost.
To be safe `c` must have every copy of the mark deleted before it votes, which is the roll call again.

With one keeper, `e`, the same happens if `c`'s first return is a restart: its own witness vouches for it, and `e`'s copy goes stale unseen.

The third form is sound as far as we can tell, since the mark is only ever in one place. But a replica cannot know whether a reboot follows its stop. So every restart would depend on one peer's process, and a group that is stopped and started with a replica down,
which serves today, would not. It helps no power cut either. It was not built for real.

**Random faults found none of this.** 150 seeds passed under each form, with 46, 41 and 89 marks taken back. The schedules had to be written by hand.

## Tests

`reboots_beside_a_dead_replica_under_load` reboots both survivors of three in turn, reads every saved job back, checks the status, and restores a witness with its data. `the_installer_takes_names_and_ipv6_addresses` covers the installer's choices,
and found that a replica refused `lasting-witness = false` unless it also named a witness. The chart and the Compose file were rendered and linted. Their tests in `deploy/tests` were changed, but need a release, and were not run.
