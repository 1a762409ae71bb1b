# The simulator and its planted bugs after the redesign

The first whole run of the scenarios and the planted bugs on the new state, threads, log and archive, at 2508c996. The machine's load average was 170 to 690 on 32 cores, so wall times mean nothing.

| Run | Result |
|---|---|
| Scenarios | 181 of 181 pass |
| `seeds.rs`, with its tallies | 7 of 7 pass |
| The control, with no bug on | passes |
| Planted bugs | 95 of 97 caught; one missed; one stopped by hand |
| Fresh seeds | **none run**, for lack of processor time |

Seeds from 300,000,000 above each base are therefore still fresh. Seeds 1083 and 1000000585, which found overlapping fetches in the archive, are now among those that once failed.

## A planted bug that was no longer caught

"Not noticing a missing or old file of generations" needs D to be the only one of C, D and E to have heard of C's move. The story cut D and E off *together*, so D could tell E, and E then exposed C whatever D's recovery did. It had worked only by its timing.

The first guess, that messages in flight reached the restarted C, was wrong: a pause before the restart changed nothing. The story now cuts D from E too, and asserts that C has not been told, so it cannot go blunt unnoticed. The bug then commits two entries at one index.

## A planted bug that took gigabytes

With "a roll call that waits for a listed replica that never joined", one seed went on after the others had stopped, and the process passed 6.7 GB. Its profile showed a client repeating refused calls over HTTP with no backoff. The simulator keeps every connection, and each kept its emptied maps' nodes. Those are now freed, which changes no seed's course. The run then held 0.7 GB when sampled late on, and caught the bug at seed 37, in 172 s.

A backoff of 500 ms after 100,000 refusals in a row also works: the bug was then caught at seed 37, in 51 s. It may redraw seeds, so it was left out.

## Two scenarios that were said to pass by luck

**`the_only_gateway_restarts_while_it_is_congested_and_its_replicas_come_and_go`** failed on 1 of seeds 0 to 23: seed 11 dropped 14 packets. The fault is the gateway's. It spreads the news of an outage over the frames' spacing, which suits the 300 busy streams and decays while they are idle. The news goes to all 1,000. By the second outage the spacing was 247 ms, which is 4,000 notices a second, the network's whole limit. Waiting for a spacing under 100 ms makes it plain: 467 and 464 packets were dropped on two seeds, and that is now a scenario.

The remedy is for `give_turn` to take `LONGEST_OUTAGE_NOTICE` whenever the gateway is congested. With it every scenario passed, the new one too. It redraws the seeds of congested gateways.

**`gateways_that_are_short_of_packets_carry_their_load_within_five_seconds`** passed on all of seeds 0 to 59, so the reported failures (2 of 24, before the parts were merged) were not reproduced, and their cause is not known. That run left out the scenario's last step, the end of the shortage. A trace of seed 9 shows two thin margins: the last stream moved 4.3 s after the shortage began, and each time that the spacing decays too far the queueing delay returns to 100 to 144 ms, where the interface holds 128 ms.

The fix for the news of an outage is b1adb9d4. It is not in the product, since it redraws the seeds, and their run had not finished.

## 3,000 fresh seeds, on 8576a4ac

600 of each kind, from 300,000,000 past its base. 2,998 passed. Neither failure has been diagnosed, or has a test yet.

- **3300000175: "a key from after the backup must not run again".** It has two restores, and replicas whose clocks differ by a second or two, against a retention of 1.5 s. Until the checker is shown to be wrong, take it for work that ran twice.
- **2300000035:** open transactions did not finish within 5 s, with 885 streams on one replica.
