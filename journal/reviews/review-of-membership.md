# A review of changing the group

Somebody who had not written [the change](../decisions/changing-the-group.md) reasoned from the code, and then tried each suspicion in the simulator or on real processes.
The rules for rosters and for the roll call held, and no order or message was found that reaches an assertion. What failed lay around them: what a replica
believes while its disk is empty, and what it does while it waits to be removed.

## Found, and fixed

| how bad | what happened | the fix |
| --- | --- | --- |
| acknowledged work on no majority | An empty disk has no lineage, so it answered every greeting, and kept those links after it had taken up a log. Two clusters with one id both added one newcomer, and both gave it a vote. It acknowledged the second's entries because it had the first's at the same epoch and index, and a job that the second had acknowledged was not on it. A restored cluster beside survivors of the lost one is the likely case. | It keeps to the first lineage that calls on it, and greets the others again once it has one. |
| two leaders in one epoch | A newcomer may list only itself in `--peers`. With its disk lost and then trusted, it founded an empty cluster, although a survivor with everything was talking to it. | With no roster in its log, a replica does not campaign while it knows of a better log. |
| no service, with a majority | Two of three were being removed when the third died. Both refused streams and showed as unavailable, so the command line would not use them either, and each would hand the leadership to the other. | One that is leaving hands over only to one that stays, and serves on while there is none. |
| an operator left guessing | A newcomer that never came is on the roll, so it holds up the start after a reboot. The refusal said only that "1 have not answered". | It gives names and addresses. |
| a refusal that was skipped | Replacing a replica by one that votes already is a removal, and was not checked as one. | It is. |

## Found, and left

- **A newcomer that is initialised by mistake, and lists only itself, is a cluster of one** with the same id, and serves whoever is pointed at it. The real cluster refuses to
  talk to it, and says why in its log only. Nothing on that machine can tell it from a founder.
- **A roster's addresses never change, and `--peers` overrules them.** So a replica that has been moved must be listed in every `--peers`, the newcomers' too. A removed replica that
  comes back at another address is never told, and runs on, refusing. Dialling the address in a greeting would mend both, but would also let a copy of a replica stand in for it.
- **Whether damaged data is set aside goes by the length of `--peers`.** A newcomer that lists only itself stops instead of being rebuilt, and the last replica of a group that
  has shrunk sets aside the only copy. The log that would know better is what is damaged. A newcomer should list the others.
- **A replica that died within the failure timeout can still be given its vote.** The group then needs one more until it is removed. No leader can rule that out.
- **A removed replica says that its directory can be deleted.** If it is then started again, it answers roll calls as an empty disk, which is the limit that the design states.

The first and the third, and a moved replica, were found by reading and not run.

## The tests

- Three of the four planted bugs were caught. A roster that was kept after being cut was not: the scenario cut a removal, which the next leader appends again. The new one cuts a vote.
- The scenario of the old disk never asked the one replica that could have been elected. It does now.
- The simulator gave newcomers the founders' list, without themselves, which the server refuses. They now list themselves, and some nobody else. The second finding needs that.
- Groups of 1, 2 and 4 now lose power at five points of a replacement. Real processes cover a shortened `--peers`, a newcomer at a dead replica's address, and a removed one that is wiped.
- Seeds below 1,000,000,000 draw the profiles that they did (40 of 40 compared). They do not draw the same faults (the first three matched in 1 of 40), because faults and latencies come from
  one generator, and the first roster is one more entry. The mix is as it was: 39,837 faults and 2,071 repaired disks in 1,000 seeds before, 39,897 and 2,010 after. For those seeds no
  check is weaker. For the others, a bare majority is demanded only when no change is pending (673 seeds in 1,000, against 750).
- **A wrong guess:** that spare machines use up the allowance of lost disks, since seeds that change the group repair half as many. Exempting them gave 1,022 against 1,021, and was dropped.

`workloads/faults/group-changes.toml` replaces every founder under load, each during a partition, and moves the leadership during another. Its clients, shards and workers are told only of the founders.
The checker takes the group from the faults, as it does majorities.
