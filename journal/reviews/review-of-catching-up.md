# A review of shortcuts, moving streams and the SDKs

By somebody who wrote none of it. The changed tests are judged [elsewhere](changed-tests.md).

## Bugs

| what happened | how it showed | the fix |
| --- | --- | --- |
| Connections that list only some replicas were moved for ever. Their fronts stay above the mean, and can only pass them to each other. Each move can leave a waiting call in doubt. | 40 idle connections that knew two replicas of five had no quiet second in 60 s. | After three suggestions running of an address that it lacks, a connection stops offering to move, until it loses that stream. |
| A worker that was told to stop while a claim was unanswered took that claim's grant for its last, and said goodbye with a job on its way. | An `at_most_once` job ended as `lost` without ever starting, in all three SDKs. | It claims once more after that grant. |

Neither fix is complete. A connection that knows the roomiest replica but cannot reach it is moved for as long as that lasts. And two unanswered claims at the moment
of stopping would need the grant to name its claim.

## What held

- **The shortcut.** Whatever finished after the starting snapshot is stored again, by replay or by a fetch. Dropping a buffer raises the limit to its latest key, whatever the order.
  A watcher is cut off, never skipped. A snapshot is loaded after its keys were offered, and after any sweep that preceded it. Storage tests now cover all but the last, and two
  end-to-end tests audit a replica that took, or was refused, a shortcut from a restarted follower.
- **A follower as the source.** Its snapshot is committed, and carries a term no older than the commit.
- **The view of the tables.** It is replaced under the same lock that empties the buffer being written. A test looks keys up while tables are added.
- **By reading only:** the connection's doubt and its participants' messages; the 2 s refusal, which the 1.2 s hold still bounds whatever the grace; the judging of a disk;
  the clock's extra microsecond; and the Go shard's ledger.

## Left as it is

- A slow transfer can pin 96 buffers of keys, which are bounded by number and not by size.
- Go and Python ignore a request to move that comes in the same frame as the welcome.

## A second review: overload and liveness

| what happened | how it showed | the fix |
| --- | --- | --- |
| A replica on a shortcut ignored appends whenever the others followed one leader. But a follower with a stalled disk still follows, and is also the preferred source. | In the simulator, with two healthy replicas of three and a transfer that hung, service did not resume in 5 s. The server waits 10 s for such a transfer. | Once no peer's state has moved for 1 s, it takes the log for the rest of that fetch. |
| The lobby was judged only during a backlog, or on admitting a call. If its last calls were turned away as the backlog ended, it stayed full while empty, and so refused everybody who might have corrected that. | A unit test. It takes a backlog of 2 s, and lasts until the next one. | Turning a call away judges it too. |
| A process's 32 turns to search are shared by all its runtimes, and one that is not being run never gives its turn back. | With 32 such runtimes, another connection had not dialled after 5 s. Dials that meet silence also let through only 640 searches a second. | A search waits 2 s at most for its turn. This has not been measured with 20,000 clients. |

**What held, by reading only.** Every refusal by the lobby comes before the call has a command that can take effect, and its bytes count towards the limit on new work. The 1.2 s hold
closes a front before any grace or stay matters. `trails_by` compares with committed time, which every replica reaches. A `Batch` decodes just what was encoded, and those kept are bounded in number and size. Moves are limited to a rate.

**Left as it is.** A dead worker keeps its jobs for 16 s under strain, which 600 new streams a second on one front are enough to cause. A leader whose applying stays 750 ms behind
ends no lease and times out no vote for as long as that lasts.

### The gap of 111 ms in `retry-storm`

Two runs on a busy machine failed with the same figure, and we suspected a timer. It was chance. In the run whose history was kept, the gap began 1.3 s after the pause, and the load process
was sending 147 ms late. That run had longer gaps before the failover too, up to 543 ms. In the other, the load process was 107 ms late in that second, and never over 19 ms afterwards.

Three more runs, on 24 cores at a load near 100, gave 249, 370 and 475, and broke no promise. Meanwhile we sampled the kernel's count of how long the load process waited for a processor.
Away from the election there were 71 gaps over 99 ms, and for 70 of them that wait came to four fifths of the gap or more. In one run a starved client also read
answers 89 ms after the pause, so the election itself counted as a gap after resuming.

The test is unchanged. Discounting the client's lateness would excuse an SDK that hogs its thread, and discounting its wait for a processor would hide any stall of the cluster's at the same moment.
Neither is as strict. Both errors can only fail a run, and the test needs the four cores that it asks for.

`bare-majority-old-disk-rebooted` has also failed twice on a busy machine, with too few acknowledgements during its split and no promise broken. The split came 1.5 s and 1.7 s late, and was
lifted on time. The lab copies the old disks, pausing each replica in turn, after the timetable's clock has started. That is not mended.
