# Failures by error, and what the console can show of an order

## The problem

After a bad deploy a queue has thousands of dead letters, and the console listed them 25 at a time, with a button for each. A team needs to see that they have three causes, and to retry only those whose cause has gone.

## Where to group

| option | |
| --- | --- |
| in the browser, from the listing | Not built. The listing carries every payload, and "retry all" would be one request for each job, since a bulk change had no filter for errors |
| counters in the state | Not built. Each failure would cost the applying thread a lookup, the snapshot would grow with the number of different errors, and a change to the grouping would be a change of format |
| **a scan of the dead letters, on request** | Chosen. It is the listing's own search, on the disk's threads, so it costs nothing when nobody looks. The same function of an error selects jobs for a listing and a bulk change, so a group's button takes exactly that group |

Measured three times, with a debug build of three replicas whose files were in memory, on ten cores of a machine whose load average was over 100, with 20,001 dead letters and a million waiting jobs. Times are from a change of address until Chromium showed the rows.

| view | ms |
| --- | --: |
| the overview, the queues, one queue or the failed jobs, until all failures were counted | 865 to 1,120 |
| `GET /v1/failures` alone, with curl, once | 432 |
| the first page of the million | 145 to 235 |
| a search for the last key of the million | 846 to 1,087 |
| an order, a job or a schedule | 85 to 322 |
| "retry all" of 20,000, from the confirmation to the report, once | 1,657 |

A scan grows with the dead letters, so a page rests for ten times as long as its last read took, and stops counting after 25 pages.

## What makes two errors the same

Exact texts would have made 19,981 groups of those 20,000 failures, since most name their order. Masking every number gives three, but would also join a 503 to a 404, and only one of those is worth retrying.
So a short number is kept at the start of an error, or after a word such as `HTTP` or `status`. It is a guess about people's texts. Ids with no digit, such as addresses, still split a group, and `the carrier said 503` still joins `the carrier said 404`.

A pattern is its own pattern, so a filter takes either a group's pattern or any one job's error.

## An order's payloads

A transaction's row lets go of its body at the decision, and its record never had it. Keeping it would add every payload to every replica's archive, for each transaction, to serve a page that is opened for very few.
So the history has the payloads while the transaction is undecided, which covers one that is stuck on a vote, and afterwards the page says that they were not kept.

## What went wrong on the way

- The first count threw its errors into the view that asked. Counting needs a majority, so the overview would have stopped drawing just when it is needed most. A failed count is now a note on its card.
- A token for some queues may not read the cluster's view, and the page took that for a bad token and locked itself. It now asks whether the token can list queues.
- A bulk change first fixes its cut-off, then counts, and only then asks. With the cut-off after the question, "Cancel 11 jobs?" would also have cancelled whatever was submitted while the person read it.
