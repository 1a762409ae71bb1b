# Review of pacing and balance

*Partly superseded:* [gateways](../decisions/gateways.md) replaced the pacing, balancing and longer holds that are reviewed here. Decoding and unread replies are still bounded.

Somebody who had not written them tried to break the pacing of streams, their gathering by machine, the longer holds of crowded fronts, and the bounds on decoding
and on unread replies. Nothing gave a wrong answer, lost a reply or panicked. What was found costs time.

## Tried

- `balance.rs` alone, in a throwaway model of 1,440 clusters: 3, 4, 5 and 7 fronts, 100 to 4,500 streams each, 1 to 1,000 machines, one machine with half of all,
  30% unmovable, moves of 10 to 200 ms, news every 30 to 200 ms. Then 180 more, each with a front that no client reaches.
- The simulator never had 100 streams on a front. Now seeds from 2,000,000,000 do, and so does `scenarios/crowds.rs`. 4,000 such seeds passed, the slowest back in service after 2.8 s.
  Its parties grant patience there, but do not take turns, and its crowd is idle and never moves.
- The lab, with 1,340 to 5,260 streams: a follower killed; a majority paused, of which one returned; one-slot workers, and a killed or paused leader, on networks of 3,800 to 5,000 packets a second.

## Found and mended

| what | before | after |
| --- | --- | --- |
| With one of five replicas down, the followers' shares assumed that the leader had a seventh, but nothing sends it any. All three were over their shares, and passed streams round | 1,480 dials a second among 3,070 streams, until the replica returned | at rest in 4 s |
| A front that serves but cannot be reached was sent streams for ever | 690 to 1,300 moves a second among 22,500 (model) | 10 a second from each front, until one arrives |
| After a rest, two replicas that were still silent took 2 s each before the one that served was dialled | up to 6.6 s, by adding up | they are dialled along with it |
| A peer's allowance (1.4 s) and a strained front's grace (0.75 s) added up | refused after more than 2 s | no grace once nothing has been applied for 1.8 s |
| Distance was taken for a full network: 200 idle streams a front, 10 ms each way | a silent worker kept its job 15.5 s; transactions took 203 ms | 3.5 s and 145 ms, as with no crowd |

The last is mended by counting only the part of a trip beyond three times the quickest yet. A quickest that rose with time would creep up under a lasting overload, so it never rises.
A front that has only ever known a full network therefore starts to pace late, and one whose leader moves far away paces needlessly, as all did before.

## Left

- With 5,000 streams, a front whose disk hangs keeps them 3.9 s (1.1 s with few), and likewise holds writes if a majority's disks hang. By the code, one that lags may keep them 12 s if any other
  replica is down, even if the rest are idle. Both are now in `docs/guarantees.md`. Since the review, it waits that long only if the others are under strain, and lets its shards go after 1.2 s.
- A heartbeat uses a worker's turn, so a result just after one can be held for up to 500 ms. One-slot workers with jobs of 850 ms did no worse than with 750 ms, so nothing was changed.
- All three SDKs now have the mended dial after a rest, and `sdk/conformance/test_crowds.py` holds them to it. By their code, a silent replica that a search
  has not yet dialled still gets its head start after a rest.
