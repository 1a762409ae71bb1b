# An outbox in PostgreSQL

This was written from the code and [its review](../reviews/outbox.md), and not by its author.

## The problem

Every write that enqueued a job had to become a shard's stored function. That ruled out an ORM, and was the largest cost of moving to Gavel.

## The design

`gavel.enqueue` inserts a row in the caller's own transaction, and `gavel outbox relay` makes a job of it.

| choice | why not the other way |
| --- | --- |
| a row's key is fixed at its insertion, and may not be one that expires | any number of relays can then send it any number of times. A timed key could expire while the row waits |
| rows are found by their state | commits arrive out of order, so a cursor over a sequence skips some |
| each send is first recorded, with the lineage that it goes to | only a restore makes the cluster forget a key. A row that had been sent but not marked would otherwise be sent again, and run twice |
| the relay is a process of its own, with a client's token | it needs no shard and no prepared transactions, and its token can be limited to some queues |
| each step is one message and one transaction | any pooler can carry it, and a paused relay holds no lock |

No other design was built. `examples/outbox/measure` times it beside a plain table, but no figure from a quiet machine was recorded.
