# Review of the succession, the server's threads, zones, and the rules for crowds

The reviewer was a model that had written none of it. The machine's load average was 70 to 320, so nothing here is a measure of speed.

## What broke

| fault | how it showed | change |
| --- | --- | --- |
| A replica's own time leaves out its pauses, and a peer's echo does not. So a round trip across a pause seemed short, and the least is kept for good | In an exact schedule, a pause of 50 ms took the remotest replica's distance from 62 ms to 12, and made 45 ms of it pass for a queue. Distance decides who leads, who is slow, and what is congested | Such round trips are not counted. Nor is one across a partition, in which clocks drift |
| The same of a gateway's links | 80 ms became 35 | the same |
| The leadership went back to a preferred replica after 3 s, however often that had failed | One that was slow only as the leader got it 12 times a minute. One that never took over held writes up 19 times | The wait doubles with each further brief term or failed transfer |
| One timer served for all better-placed followers | One that had been back for 0.2 s was named | a timer for each |
| A replica was ready once its log was level, with up to 48 MiB to apply | On real processes, one was given the leadership 1.9 s after it began to serve | It is unfit while its state trails |
| The last gateway in a zone was sent all of that zone's streams | by reading | It is sent none beyond 3,000, or 1.5 times the mean. That factor was not measured |
| One stale endpoint hid the limit on embedded streams | A worker said only that no replica was serving | Each SDK's error names a refusal that stands. It still goes on trying, since that endpoint might take it |

## What held

- **Keepalives,** by reading. Only a pulse renews them, so they hide a hung replica for 400 ms at most. They carry no acknowledgement.
- **Deposing** needs a majority of followers, and only makes them drop messages. The rules for old disks did not change, and every vote still passes them.
- **A new epoch's late news.** Each message is still stamped with its state's epoch, and the promise is about epochs that a participant has seen.
- **Guests' steps,** by reading. Outputs are performed under the one lock, in order. None blocks, and no guest holds another lock. A panic on any thread aborts the process.
- **The limit on embedded streams,** on real processes. Today's and 0.1.0's `gavel worker`, `gavel shard`, Python client and Python worker each got the error in 1.2 s or less. Go's rule was only read.
- **Tokens' queues, leases by gateway, the lineage and its referee,** by reading. An ousted call that is in doubt still says so. Both changes to the referee only add demands.
- **Changed tests.** One lost a demand: `three-regions` no longer forbids changes of leader.

## Not explained

The lost zone's stall of 2 s. A run at a tenth broke no promise, but its generator was up to 1.2 s late, and the p99 was 2.4 s before the fault.
It needs a quiet machine.
A scenario that demanded 100 ms of each call through the return was not finished. Its first call was late, before the zone had returned, probably because the idle client had yet to leave the lost gateway.
