# Connected replicas waited for the name server

**Found by** a tester of the operator's tools.

**How it showed.** After a cut of 4 s, five replicas that knew each other by name took no write for 23 s, until the name server was back too.

**Cause.** Each dial first waited for a look-up, and kept no earlier answer.

**Fix.** A dial waits 100 ms for a fresh answer, and then uses the last. A later answer serves the next dial.

**Test.** `a_silent_name_server_leaves_the_last_answer_and_its_late_one_serves_the_next_dial`.

**Cost.** A thread for each look-up. Gateways and SDKs still wait for theirs.
