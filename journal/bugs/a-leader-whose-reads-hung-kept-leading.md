# A leader whose reads hung kept leading

**Found by** a model testing the core.

**How it showed.** Reads of the leader's disk hung, and its writes went on. 387 jobs of 400 stayed on the shelf beside an idle worker.

**Cause.** Only the leader reads the shelf, and only writes could make a disk count as hung.

**Fix.** The applier tells consensus once no read has been answered for 2 s. That is then treated [as a wait for room is](a-leader-that-awaited-room-kept-leading.md). The reads are counted across epochs, so the leadership does not come back while one hangs.

**Cost.** A read of over 3 s costs a change of leader.

**Test.** `leader_whose_reads_hang_stops_shelved_queues`.
