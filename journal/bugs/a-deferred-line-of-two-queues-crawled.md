# A deferred line of two queues crawled

Found by a model testing the clients and connectors. Release 0.2.0 has it too.

**How it showed.** 10,000 outbox rows of one concurrency key went to two queues by turns, and the first was put off for a moment. 20 s later, 9,686 still waited.

**Cause.** A step took only the rows of the queue that the line's first row is in. The check against overtaking then left one of them.

**Fix.** The line's rows for other queues go in that queue's share. A model attacking that found that [a line of over 16 queues still crawls](../../docs/known-issues/deferred-line-of-many-queues-crawls.md), since a step draws 16.

**Tried and undone.** Drawing only queues that have a row to send cured that. But each step then probed every deferred row, and another model measured that unrelated rows waited 2 to 7 s behind 200,000 of them.

**What is left.** Each step still passes over the other queue's rows to find that none of them is first, so a very long line drains more slowly than fresh rows.

**Test.** `deferred_line_of_two_queues_crawls`.
