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
