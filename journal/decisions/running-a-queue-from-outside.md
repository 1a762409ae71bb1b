# Running a queue from outside

A trial as a new user could not list a waiting job, retried failed ones at 47 a second with a script, and found that the Go and Python clients could neither list nor retry.
One team's token took another's jobs. This entry is about the public face that answers those. The rules for keys and limits are the state's.

## How an SDK makes an operator's call

| option | |
| --- | --- |
| A second gRPC channel in each SDK | Needs a second search for a gateway, a second failure detector and second TLS handling, three times over. Python's calls also go through a child process after a fork |
| A unary call on the stream's own connection | Less, but each SDK's count of calls in flight, on which its pings depend, would have to learn of them |
| A new item on the stream for each call | Each would be written twice in the server, and cross the link to the handler, which knows nothing of listings |
| **One item that carries any unary method** | Chosen. The gateway gives it to the route that would have served the gRPC call. Each SDK gained one kind of call, of about 30 lines |

Only the last was built. My first version added a variant to the Rust SDK's public `Answer`, which broke an exhaustive match in the lab, and would have broken users'. A batch now keeps raw replies.

**A call is sent again, so a copy can arrive late,** as from the socket of a paused replica. Each write needs its own answer to that:

- *Retry:* the request's id is kept with the resolution, as before.
- *Pause, resume, limit:* repeating one is harmless, but a late "resume" would undo a later "pause". The state keeps digests of the last 4,096 such requests. A version to compare and set would need a read first, and a record for every queue that ever had a limit.
- *In bulk:* every page carries a cut-off, a serial or an entry, and the SDKs' first call changes nothing and only fetches it. The same cut-off keeps retries that fail again from being retried for ever.

## In bulk

A command in the log, "cancel all that match", would be atomic in its choice, but its work grows with the state, it would have to read the shelf, and failed jobs are not in the state at all.
So the replica lists the jobs, and puts the ordinary requests to its own handler, a thousand at a time. Nothing new is in the log, and a chain of retries still cannot fork.
The cost: it is not atomic, and the totals miss a step whose answer is lost. A filter with no queue and no prefix needs `all`, since an unset variable would otherwise cancel everything.

## Tokens for some queues

Queues that a request names are checked with its role. A job that is named only by its key has a queue that only its record knows, so the handler checks the status that would answer the call.
A cancellation begins as a read and goes on if that passes, which costs such tokens a round more; putting the scope in the log's command would have needed a second form for shelved jobs.
Completions are screened by the applier. I first passed one whose job was not in memory, which a reviewer of the shelf pointed out lets a guessed future token through.
Routes refuse a limited token unless they are listed as checking queues. I considered letting a limited client list its own jobs, and did not: a limit that widens a role would surprise people.

## Smaller choices

- **Batches** are 1,000 jobs only without parts. With parts, the jobs' keys stay reserved until the decision, and finding one in a reserved list is linear. Two checks for repeated keys were quadratic, and are now one that is not.
- **Stray spaces** are refused in the state, after the key has proved new. In the request's validation, a client that repeats a stored job would be told that nothing had been saved.
- **Each attempt's error** is in the boxed part of a row that only jobs with setbacks have, and counts against the errors' share of memory.
- **The metrics' hundred named queues** were the deepest, so a mistyped queue with one job had no series, and no alert. Unserved queues now come first.
