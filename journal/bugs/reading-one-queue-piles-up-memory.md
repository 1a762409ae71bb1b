# Reading one queue piled up memory

A model testing the API found this in 0.2.0. With 30,000 queues, 2,000 calls of `GET /v1/queues/NAME` at once and then 20 a second took a replica from 157 to 1,438 MiB in 23 s.

## Cause

A read of one queue built the list of all, and lists are built one at a time, with rests. Each caller first took a *survey* of the state, and kept that while it waited. A new survey is made every 100 ms, so a long line kept hundreds.
Lists of queues, shards and workers had the same order, and a scrape kept three other surveys while it waited for its list of queues.

## Fix

A read looks its queue up in the survey, and waits for no turn. Of the callers that want one kind of list, only the first in line has a survey (`Survey::keep`). A scrape takes its other surveys last.

Just taking the turn before the survey, as the report suggested, would have made every list wait 100 ms for a survey of its own, and a hung disk would have held up the list of shards. So the line is by kind, and a survey counts as fresh if it began after its caller arrived.

## Cost

A scrape can wait for two surveys in turn: 200 ms at worst, from 100.

## Test

`regressions/run reading_one_queue_piles_up_memory`. It used to watch the memory for 90 s. It now stops once the first 4,000 reads have been answered, and demands that too.
`callers_that_come_faster_than_they_are_served_do_not_keep_an_answer_each` covers the lists.
