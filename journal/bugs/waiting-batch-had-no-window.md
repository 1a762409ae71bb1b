# A batch that waited for its jobs failed with no fault

Found in 0.2.0 by a model testing the SDKs.

**How it showed.** At 100 Mbit/s it dropped its own connection, with 623 of 1,500 jobs saved. On loopback, 14,005 of 50,000 were shed. At the deadline, 252 of 300 that had been saved 11 s before were `outcome_unknown`.

**Cause.** Calls that wait for a worker took no place in the window, since they would have held it for ever. So the whole batch was queued at once, pings waited behind it, and each call's `wait_ms` was out of date before it left.

**Fix.** In a batch, such a call first asks for the job as saved, within the window, and then waits with a read. Reads of many jobs do the same, so their waits are paced by answers too. At most 49,152 wait at once, which is under what a replica allows, and they keep no job from being saved. If a wait fails or is late, the first answer stands, since an error would say that the job may not exist. A lone call still makes one request.

The first version hung the command, which the report's script caught: it asked `has_room` again only after a result, and a saved job now makes room with none. Any Rust program that pushes as the documentation shows would have stalled too. So `has_room` leaves such calls out, as it always did, and the command also wakes when room is made.

**Cost.** One more request for each job. Past 49,152 unfinished jobs, a result comes when its turn does, and at the deadline may be the job as it was saved.

**Test.** `batch_calls_saved_jobs_unknown`, `the_command_saves_more_than_a_window_of_jobs_while_it_waits_for_the_first`, and three cases about waiting in `sdk/conformance/test_batches.py`.
