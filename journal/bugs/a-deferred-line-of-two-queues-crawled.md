# A deferred line of two queues crawled

Found by a model testing the clients and connectors. Release 0.2.0 has it too.

**How it showed.** 10,000 outbox rows of one concurrency key went to two queues by turns, and the first was put off for a moment. 20 s later, 9,686 still waited.

**Cause.** A step took only the rows of the queue that the line's first row is in. The check against overtaking then left one of them.

**Fix.** The line's rows for other queues go in that queue's share. A model attacking that found that a line of over 16 queues still crawled, since a step draws 16. It now draws only those that have a row to send.

**What is left.** Each step still passes over the other queue's rows to find that none of them is first, so a very long line drains more slowly than fresh rows.

**Test.** `deferred_line_of_two_queues_crawls` and `deferred_line_of_many_queues_crawls`.
