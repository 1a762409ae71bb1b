# A late put revived a deleted schedule

Found by a model testing the clients.

**How it showed.** A put over HTTP was held up, and resent elsewhere. The schedule was then deleted, and another was put 4,200 times, which took 3 s. The first copy arrived, and the deleted schedule made jobs.

**Cause.** All schedules shared one record of the last 4,096 changes. A put that changes nothing must be in it too, since its late copy could change something.

**Fix.** From cluster version 6, each schedule also remembers its own last 32 changes, for as long as it or its deletion is remembered.

**What is left.** A copy that outlasts both records was obeyed, [until cluster version 7](../decisions/changes-are-remembered-as-keys.md). An `Idempotency-Key` need not carry a time, so no bounded record can tell it from a new request. Keeping each key for good, as bulk changes do, was not tried. Queues' limits have only the shared record.

**Tests.** `late_put_revives_a_deleted_schedule`, and `nor_does_it_after_thousands_of_puts_of_another_schedule`.
