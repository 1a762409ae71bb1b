# Trying the runbooks

**The problem.** A runbook is read for the first time on the worst day, and the unit had never run under systemd. So we were the first operator of [the guide](../../docs/operating/runbooks/README.md).

## Where

Each "machine" had its own root, network address, processes, `/dev/shm` and ext4 disk, with systemd 252 as its init, and real `sshd` and `sudo`. All were namespaces on one host, which was busy with
other work at a load of 60 to 150, so the times say little. The builds were debug ones. A script took each block from the guide, and ran it as an ordinary user on one more such machine.
A power cut dropped the link, shut the file system down without a flush, and killed everything.

The load was `gavel-lab`'s, started by hand, with TLS: 1,000 transactions and 500 jobs a second, from 200 clients, over 8 shards that sync and 16 workers. Its checker was told of each fault.

## A machine replaced, and a rolling restart

On `340df1a` with the guide's own commits. The cluster was set up by the guide. The leader's machine was switched off for good and replaced, a backup was taken, and all five were restarted in turn.

| | |
| --- | --- |
| checked | 112,859 keys in 72 s, with 2,110 repeats and 1,034 reads. **No promise was broken** |
| unanswered; aborted without cause; jobs moved | 0; 0; 0 |
| longest gap in answers, ms | 212 when the machine was lost. 41, 64, 64, 38 and 37 for the restarts, two of which were the leader's |
| the runbooks took | 3.1 s for the replacement, and 14 s for the restarts |

![The console afterwards](../../docs/img/rolling-restart.png)

The strips show `e` leading and lost, `f` joining, and four restarts. The fifth is of the page's own replica, and shows only as a gap in the plots and in "Up for". `e` was then switched on, was told of its removal, and stayed down.

**This was the third run. The second, on `1a21214`, passed too. The first, on `50ef849`, failed `replicas_agree`,** and nothing else, in 112,874 keys. The script had asked the five for their digests one after another, once. Their keys' digests were equal, but the state's differed between the first three and
the last two. Asked all at once, the same processes agreed six times in six. `gavel-lab run` asks at once, and again for up to 10 s, and the script now does too. Every later run agreed at the first asking. [Two shards had moved in between.](../reviews/changed-tests.md)

## The other runbooks

| what was done | result |
| --- | --- |
| The leader's disk failed and was replaced. Another filled. All lost power and returned. All lost power and three returned, and were trusted. A sixth was added, led, and was removed. The certificates were renewed | 168,120 keys, and then 168,118. No promise was broken |
| A rolling upgrade from `50ef849` to `80e375d`, which have the same formats | 42,662 keys, and no promise broken |
| A shard was quarantined. It returned on its true disk; and, another time, accepted the loss | as the guide says |
| Three machines were lost, and a survivor's backup restored | 15 doubts, all aborted; and then none. 6,817 and 12,015 acknowledged commits were on both shards, and none was on only one |
| A log was damaged. Three disks filled, and were moved. Then all five machines were lost, and a backup from 2 s before restored | The shards had had 7,322 deliveries since, and then 11,028. Of 13 and 4 doubts, 9 were committed. 13,929 and 15,954 acknowledged commits were on both shards, and none was on only one |

The lab's checker does not allow for a restore. So the last three rows had about 500 transactions a second over HTTP, each of which wrote its own key on two shards.
All but the upgrade were run twice: on earlier code, and then on `340df1a`.

## What tripped

- The steps for systemd left out the certificates, without which the replica will not start. `deploy/install` now does those steps.
- Just after `gavel cluster lead`, the status showed two leaders, one from an old bulletin. A replica's own word now wins if its epoch is newer.
- A replica that had restarted was logged as `restarted=false`, because its link comes back before its first bulletin.
- The first draft looked for the word "quarantined", where the table says `YES`.
- **Left:** a replica that starts logs "a new epoch has opened" for the current one, with that old election's pause.

**Not tried.** Real machines, or a reboot that changes the boot ID. Builds whose formats differ. `LimitNOFILE` and `LimitNICE`: the host allowed neither to be raised, and the replica ran within what it had.

## Keeping it true

| option | |
| --- | --- |
| Run these namespaces with the tests | They need root and a cgroup of their own. |
| Run only the `gavel` commands, against `gavel dev` | It would miss the script, the order of the steps and the quoting, which is where a runbook rots. |
| Make a folder stand for a machine | Chosen. `crates/cli/tests/e2e/operations.rs` runs every block of the guide in about 20 s, as any user. It has no load, and does not exercise the unit. |
