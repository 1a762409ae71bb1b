# Ignoring dials

*Superseded:* [gateways](gateways.md) replaced the filter on dials, so nothing needs `CAP_NET_ADMIN` now.

**The problem.** After [everything else that we tried](an-outage-in-a-crowd.md), the outside check's `crowd` still missed the 5 s or the 2 s in half of its runs. We had been judging changes by three to six runs, which
told us little. So this time each design got 6 to 24 runs, each on a virtual machine of its own with a different seed, and counters on each replica's queue for every kind of packet.

The runs are of the check's own scenario, in a copy that skips the final reads. The limit, 2,000 packets a second, and the load are unchanged.

## What the counters showed

- **A dial costs about five packets, not three.** Besides the handshake and the answer, Linux acknowledges at once whenever two small segments have been read. Saying no costs as much as a welcome.
- So 400 dials a second fill a replica's network by themselves, and a replica that returns after an outage gets 700.
- **A queue of 200 ms feeds itself.** Clients then send again what was only late, and each repeat is acknowledged. One front tried to send 1,990 bare acknowledgements in a second.
- When the queue overflowed, a replica's links to the others shrank to two or three segments for each round trip of half a second. No log fits through that.
- A front with an overflowing queue went on taking 250 dials a second, until it had 1,051 streams and its neighbour 22.
- A restarted replica had never seen a quick trip, so it took 300 ms for normal, and did not pace.

Every answer to a dial is paid for from the queue that is too long. Only a dial that is ignored is free.

## The designs

A new connection's handshake has just crossed our own queue, so the kernel's first measure of its round trip says how long that is. No peer need be alive for it.

| | cores | runs | missed the 5 s | missed the 2 s | longest gap, s | thousands of packets dropped |
| --- | --: | --: | --: | --: | --: | --- |
| before | 6 | 12 | 4 | 5 | 7.5 | 8 to 54 |
| five smaller changes (below) | 6 | 12 | 2 | 5 | 7.5 | 8 to 136 |
| with them: stop listening while the queue is long | 6 | 6 | 0 | 3 | 2.7 | 10 to 24 |
| with them: let the listener's backlog fill | 6 | 6 | 0 | 3 | 2.2 | 3 to 7 |
| with them: **a filter that drops a share of first packets** | 6 | 12 | 0 | 5 | 3.4 | 3 to 7 |
| the same, only while a crowd is known | 8 | 24 | 0 | 0 | 3.1 | 4 to 12 |
| **as built** (`c1d026f`) | 8 | 24 | 0 | 0 | 3.4 | 4 to 18 |
| after the review, on 24 other seeds (`0544981`) | 8 | 24 | 0 | 1 | 2.3 | 4 to 12 |
| and listening after 1.5 s at most (`c05c299`) | 8 | 24 | 0 | 2 | 2.0 | 4 to 12 |
| `c1d026f`, but not allowed to filter | 8 | 24 | 5 | 4 | 16.6 | 12 to 131 |

Six cores starved the check itself, which was up to 0.8 s late with a fault. That is probably why so many errors were late there: in the one trace that we read, the network was idle by then.
The three late runs on eight cores had 2, 3 and 14 errors over 2 s, the worst at 2.56. In two of them the check was 0.5 and 1.4 s late with its own fault. The front itself closed a second after the cut each time.

The two designs that lost are in `02d24a0`, and were removed by `dd125f9`.

- **Not listening** answers each dial with a reset, which is still a packet, and sends the client straight to the next replica. There were a third more dials.
- **A full backlog** needs no privilege, but Linux then also drops the last packet of handshakes that have begun. Those clients believe that they are connected, and two runs gave HTTP requests their errors after 3.3 and 4.0 s.
- **The filter** lets those finish, and can ignore any share, so the queue stays near 100 ms and does not swing. It also balances for nothing: an overfull front has a long queue, and so gets no more.

**Its price is a privilege.** Since the middle of 2026, Linux allows a filter on a TCP socket only with `CAP_NET_ADMIN`. A replica that is refused says so once, and carries on as in the last row.
Our systemd unit does not grant it, since it would also let an intruder change the machine's firewall. The operator chooses.

It acts only while some replica has had a firm pace or a waiting crowd. When one follower fails, the rush is over in less than the second that an ignored dial takes to be repeated.

## The smaller changes

With the filter, on 8 cores, six runs each:

| | missed a promise | longest gaps, s | kept |
| --- | --: | --- | --- |
| only reminders, and an earlier end to the grace | 2 | 1.4 to 7.3 | yes |
| and following the neighbours' firm pace | 0 | 1.5 to 4.6 | yes |
| all of them | 0 | 0.9 to 3.1 | |
| all but listening late | 0 | 1.1 to 2.8 | listening late was, for its margin |
| all but half as many pulses | 0 | 1.0 to 1.5 | no |
| all but quicker balancing | 0 | 1.0 to 2.0 | no |

- **Reminders stopped while the waiting room emptied,** which takes 3 s. That broke our own rule of 2 s, and the check had caught it.
- **A front follows a firm pace that two others have.** One is not enough, or a replica with a sick disk would slow every client in the cluster.
- **A replica that starts among a crowd does not listen until it serves,** for 1.5 s at most (2.5 in these runs). The election then has the network to itself.

## Review

An attack found no breach of safety, and four defects, each mended with a test. A neighbour that had restarted could stay "mobbed" for ever. A borrowed pace lowered a front's bar for its own, so it spread.
A listener for both families ignored its own machine's IPv4 dials. One calm pulse, from a fellow restarter, ended the wait to listen.
Two crowded replicas with slow disks still pace everybody, and only the outside check exercises the doorman's loop.

## Wrong guesses

- **That replicas were listening late,** when a new check said so in 5 runs of 24. We shortened the wait, and it said so in 4. The check had timed a restart from the wrong end of a wipe that had been made only a kill.
  The shorter wait cost nothing, and leaves time to read the disk, so it stayed.
- **That the leader was the one to protect.** Most collapses began with a follower.
- **That turning newcomers away was the same idea,** and so had been tried. It paid five packets for each refusal.
- **That the replicas' links could be made to bear the loss.** We considered a second connection for votes, and sending both ways on one. Neither gives the log more than a few segments for each round trip, so we built neither.
