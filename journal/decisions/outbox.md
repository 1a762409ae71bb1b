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

No other design was built.

## What it costs

One run of `examples/outbox/measure`, on four cores of a busy machine, before the review's changes:

| | Gavel | a plain table, and a poller in Python |
| --- | --: | --: |
| one row to its job's start, p50 / p99 | 16 / 28 ms | 20 / 37 ms |
| 200,000 rows of 100 bytes | 12.5 s | 19.8 s |
| the same beside an old snapshot | **30.1 s** | 15.7 s |
| 1,000 rows of 100 kB | **8.6 s** | 2.9 s |
| the user's transaction, which takes 803 µs with no job | **1,276 µs** | 980 µs |
| transactions a second from 16 clients | **4,661** | 7,760 |

The relay claims, sends and marks in turn, 1 MiB at a time, which is probably what limits large rows.
