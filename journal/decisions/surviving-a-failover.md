# Carrying the peak through a failover

*Partly superseded:* [gateways](gateways.md) replaced patience, the moving of streams between fronts, and the holding of requests under strain. Replicas still ask for Reno.

**The problem.** On separate machines, `tallowbrook-failover` [collapsed](../runs/real-machines.md): waits of over a minute, and healthy workers losing their leases.
We blamed clients that redial too eagerly. That was one cause of five, and not the largest.

Each step below was run once, on the same 22 machines: five replicas with 8 cores, sixteen parts with 6, and the merge. The figure is the worst
`p99_next_5s`. Each second we also read the replicas' packet counters and their links' TCP state, and timed each stage of a request inside the server.

| step | kill | pause | isolate | split | deafen | needless reruns |
| --- | --: | --: | --: | --: | --: | --: |
| before (16 machines) | 36,642 | 83,404 | 75,548 | 65,449 | 51,689 | 24,519 |
| 1. patience, and look-ups that do not wait | 357 | 1,371 | 41,009 | 39,714 | 26,213 | 2,472 |
| 2. no BBR (three faults only) | | 456 | 1,146 | 1,021 | | 0 |
| 3. streams go back where they came from | 418 | 2,074 | 5,824 | 1,157 | 1,205 | 0 |
| 4. the leader keeps no streams | 395 | 6,355 | 510 | 23,018 | 23,517 | 619 |
| 5. shortcuts, fewer packets, slower to close | 186 | 641 | 463 | 479 | 513 | 0 |

Steps 3 and 4 look like setbacks. They began with a kill, which step 2 left out, and the restarted replica was slow to catch up, so the next fault found
the cluster already one short. The changes within a step were not measured apart.

## 1. Failure detection fed on delay

A front told every waiting stream "still here" each 80 ms. When nothing is slow, almost nobody waits that long. When everything is, 20,000 streams make
250,000 packets a second, and as many acknowledgements. A client that heard nothing for 250 ms dropped its stream, dialled up to five others, and sent everything again.

- Every frame now says how long the front may be silent. Signs of life and new streams have a budget, and a front that exceeds it asks for more patience, up to 1 s.
- A client that has been told once to wait is told again after 500 ms, not 80.
- A silent stream stays in use while another is sought. If it speaks first, nothing is sent again.

A standby connection to a second front, which could say "yours is dead", would need no signs of life at all. We did not build it: it doubles the connections, in every SDK.

**The first stall, which had no explanation,** was probably the key store. fjall holds the lock that reads need through several syncs whenever it adds or merges
tables, and look-ups waited up to 214 ms. They now read a view of the tables that is taken after each write, and the worst in the same run was 18 ms.

## 2. The kernel's congestion control

After step 1, a parcel took 500 ms to commit while the core thread was idle and the disk synced in 3 ms. These machines default to BBR, which sizes its window from the
quickest round trip that it has seen. Once queues made round trips thirty times longer, the log could not get through, and so they stayed long. Replicas now ask for Reno.
It made no difference with nothing failing (p99 185 ms), so a test without faults would never have shown it.

## 3 and 4. The leader keeps no streams

A replica's network here saturates at about 70,000 packets a second each way, and the leader also sends 110 MB/s of log. A failed leader's 4,500 streams landed on
its successor, among others, at the very moment that the backlog did.

| | with nothing failing | when the leader fails | when a follower fails |
| --- | --- | --- | --- |
| Five equal fronts | 37,000 packets a second each | an election, and a fifth of the streams move | a fifth move |
| Four fronts, and a leader with none | 46,000 each, and 3,000 on the leader | an election, and **nothing moves** | a quarter move |

We chose the second, for crowded clusters of five with every replica up. With few streams the leader keeps its share, since its path is shorter. The price is a steady
load that is a quarter higher on each follower, and a follower's failure that costs more than the leader's.

A successor keeps its streams until the old leader is back, and then sends them there. At first a stream that was asked to move chose any other replica, and three in
four landed on a full one. "Go back to where you came from" (step 3) cannot work for a successor's own streams, so the request now names an address.

## 5. The rest

- **Catching up took longer than the gap between faults.** See [shortcuts](catching-up.md).
- **Two fronts sent 11,000 streams away for nothing.** In an election, they had given up on the leader 150 ms before the others, and took that for being cut off from it.
  A front now also needs to see the others' logs move on without it, and waits longer when it is under strain.
- **A lost packet between replicas cost 200 ms,** which is the failure timeout. Their links now resend after 50, on kernels that allow it.
- **Fewer packets.** A busy worker is given up to four jobs in a row. Where there are hundreds of workers, each gets signs of life half as often. A decision waits up to
  40 ms for its shard's next prepare, not 20. Together: 46,000 a second became 39,000. The first two delay a job whose front fails, and the last delays `applied`.

Half of what is left is four packets for each client's request: the request, the answer, and an acknowledgement of each. The kernel delays an acknowledgement for 40 ms at
most, and answers here take longer.

## Afterwards, on one machine

- A replica that woke from a long pause believed itself fresh for another 1.2 s, because its timers had stood still. It was empty, so the leader sent it streams, which then
  waited 1.5 s. It now stops serving as soon as it hears how far behind it is.
- 20,000 clients that dial at once share their processes' time and all finish last, so nothing was answered for 800 ms. A process now starts 32 searches at a time.
- The load generator ran up to 370 ms late, which we had recorded as a regression of the server. A process of 1,300 clients was getting the same share of a crowded machine
  as one worker. It now asks for a higher priority, and is 4 ms late. Lowering the participants' instead did not help, and pinning them to half of the cores starved them when a compiler ran.

## It is not enough

Step 5's one good run flattered us. At `4783ed1`, on 22 other machines, three runs gave worst figures of 852, 8,410 and 30,406 ms, and the last reran 111 jobs needlessly.
[docs/performance.md](../runs/performance-before-gateways.md) has them. On one machine, three runs gave 276 to 292.

Both overloads began during a laggard's return, when the leader still has a quarter of the streams and also feeds the laggard. Next, in this order:

1. Send a laggard no log while it takes a shortcut. That is 70 MB/s from the busiest machine, and it is thrown away.
2. Have a successor pass some of its streams to the three followers, without waiting for the fourth.
3. Move streams more slowly when commits are slow. Dials at 1,500 a second are a third more packets for their target.
4. Lengthen workers' leases while any front is under strain, so that an overload costs only time.

## 6. A refusal costs as much as an answer

We did the first, second and fourth, at `b328b16`, on 38 machines. The successor keeps half a share, from two seconds after the election. Three runs gave 1,149, 37,798 and 947, with no
needless rerun even in the bad one. So that was not the cause either.

In the bad run one *follower* went from 42,000 packets a second to 80,000 and stayed there, with few new connections and few retransmissions. We had only ever counted packets. This
time we sampled them, and sorted them by the message inside. A front that was offered 13,000 requests a second was receiving 30,000, and sending 22,000 refusals. Its congestion had made it refuse,
each refusal took three or four packets and brought a retry, and those kept it congested. The SDK's retry budget is for each connection, so across 20,000 quiet ones it never binds.

A front that is short of packets now turns nobody away at the door. Work waits in the lobby, and is refused only after 2 s, which also paces the retries. And the lobby's small window, which is meant
for a core that is behind, no longer shuts on a burst from the network: with a round trip of 200 ms it had let through 640 KB a second.

| 52,000 operations a second, and two pauses of the leader | refusals a second at a front | worst `p99_next_5s` | most stolen from a replica |
| --- | --: | --: | --: |
| before | up to 25,000 | 11,664 | 17% |
| after | none seen | 4,559 | 35% |

Going without the log had two faults of its own. [A review](../reviews/review-of-catching-up.md) found that the others can look like a majority and commit nothing. And one seed in 50,000 found a replica that had
caught up and was serving while a slow transfer was still open, and so fell behind again with its clients waiting. Only a replica that is not serving goes without.

## Tried and removed: sparing a slow front

On those machines the host took up to a third of one replica's time, and the slowest front sets everybody's wait. In `249971d`, a front whose commands took twice as long as the others' counted each of its
streams twice for a minute, so that balancing halved its share. At the peak, with ten busy loops on one replica, p99 was 1,003 and 600 with it, and 513 and 423 without; stolen time was also higher in the runs with it.
Three failover runs with it gave 1,772, 3,654 and 3,260, on machines that had grown noisier still. When every front is near its limit, the streams only make the next one slow, and two or three were marked at once.
It showed no gain, so the commit that adds this paragraph removes it.

## 7. A hundred machines

We had guessed that a hundred small machines would load the replicas much as 32 did, since the connections and requests are the same. They did not: each replica's tunnel was 80 to 90% busy
before any fault, and the host took a large share of its time besides. At `d3709ce`, all three runs at the peak collapsed, one of them during warm-up. The one that we let finish ended at 163 transactions a second.
It broke the promises that service resumes and that an error comes within 2 s, and ran 56 jobs again. Its final reads went unanswered, so its keys are unchecked; nothing that was answered was wrong.

1. The leader's link to one follower loses packets, and the follower falls behind.
2. It stops serving, as it should, and sends its 5,600 streams away.
3. They land on three fronts that had no room, and those fall behind too.
4. Every replica is now closed, and takes 5,000 to 9,000 connections a second only to refuse them, out of 25,000 to 67,000 attempts. That fills the network, so none catches up.

It is the mistake of step 6 again, one level down: a refused connection costs more than a served one. Two changes make step 2 rarer. A front under strain waits up to 2 s before it sends streams away (`63f7ac1`), and
holds requests 0.6 ms longer for each stream that it has, up to 4 s (`51d231e`). With them the steady state held for 15 s, and the first kill brought it down. That is one run, and no evidence of a cure.

At half the rate, with every connection, three runs passed every check:

| `p99_next_5s` | kill | pause | isolate | split | deafen | p50 and p99 of the whole run |
| --- | --: | --: | --: | --: | --: | --- |
| run 1 | 822 | 573 | 1,001 | 586 | 816 | 137, 717 |
| run 2 | 312 | 515 | 928 | 1,235 | 1,431 | 144, 1,039 |
| run 3 | 264 | 1,522 | 701 | 657 | 424 | 102, 1,032 |

Next, in this order:

1. Break the loop at step 4. A closed front should keep a new stream, silent, until it opens, unless it knows of a front with room.
2. Have an SDK that finds every replica closed back off for seconds, not milliseconds.
3. Let the leader have more of the log in flight to each follower, so that one lost packet does not leave it behind.
4. Reproduce it on one machine, with a cap on packets a second, so that it can be a test.

We did the second and the fourth, and the third made no difference. [The cure was elsewhere.](a-hundred-machines.md)
