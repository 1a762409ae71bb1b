# An order of succession

**The problem.** After a leader was lost, the others campaigned blindly, 8 ms apart, starting 4 ms on. A campaign failed if it came before a majority had given the leader up, or from a short log, and the next try was 50 to 150 ms later.
One that met an unfinished write waited up to 33 ms. On a busy machine, one pause had three campaigns, at 84, 113 and 132 ms. Between regions, failovers took up to three epochs.

| option | verdict |
| --- | --- |
| a successor that the leader names beforehand | not built. Its log may be too short when the time comes, so the rest is needed anyway |
| skip the pre-vote, since pulses say the same | not built. It takes under 1 ms here, and a stale pulse could then raise the term |
| send parcels to the new leader before its opening entry is applied | not built. It saves about 3 ms, and costs the rule that tells "refused" from "unknown" |
| **stand when the pulses show a win** | chosen |

Pulses already said whom a replica follows and where its log ends, and one leaves as soon as a leader is given up. The blind campaign stays as a fallback.

**By itself** it cut the time from giving up to winning from 6 or 7 ms to 2 or 3, [on a quiet machine](../runs/failover-timelines.md). We had expected more: the election was never the large part. Its worth is the missing tail, and a place to rank replicas.

## Three changes to what follows an election

None was timed by itself, and the runs' noise is larger than each.

- **A gateway stays with a home that has become the leader, while a replica is missing.** One to six gateways had moved, mostly 0.8 to 1.5 s after each failover, and each move has its sessions claimed again. Now none does until the old leader is back.
  The price: if the successor fails within those 30 s, its gateways lose their home.
- **A replica with few streams is preferred.** With embedded gateways, each failure left the next in line with more streams, and it was the next to fail. Now the replica that has come back leads next, so two take turns.
  In `tenfold-failover`, the first 100 ms of the split and the deafening fell from 743 and 8,460 ms to 131 and 285. But three replicas then carry nearly everything, which may be why that workload is overloaded. A machine that keeps failing is also chosen more often.
  Having the leader send its streams away was not built: a client that can reach only that replica would dial in vain for ever.
- **A crowd of participants hears of a new epoch with its next work,** or after 400 ms. 2,600 empty messages had gone out just ahead of the backlog. Only committed work is ever sent, so a later fence lets nothing wrong through.

## A fault that the new timing found

In seed 1000000826, campaigns had failed for some seconds, so their back-off was up to 2.4 s. A wait of 3 s for a hung disk then drew that back-off afresh, and the two passed the promised 5 s. A wait for disks now adds none.
The test is `the_back_off_from_failed_campaigns_is_not_added_to_a_wait_for_disks`.
