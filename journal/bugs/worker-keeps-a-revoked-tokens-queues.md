# A worker kept its revoked token's queues

A model testing the guards found this in 0.2.0. A worker served `invoices` and `payroll`. Its token was revoked, and it resumed its session under one for `invoices`, listing only that. It was then sent a payroll job, and finished it.

## Cause

A token is checked against the queues that a claim lists. A resumed session ignored that list. A claim with no intent, from the same incarnation, resumes too, and is sent every running job again.

## Fix

A claim whose queues differ from its session's ends the session, and is refused as expired. Nor does such a claim count as a sign of life, or it could have kept the other queues' jobs held.

Cluster version 6 does this as the claim is applied. Under version 5 the replica does not attach the worker, and logs a goodbye for it. A job that is placed between those two entries is never sent, and costs an attempt.

Moving the session to the new queues would have left it running the old queues' jobs.

## Elsewhere

By reading, neither shards nor HTTP workers have the flaw. A shard's only right is its name, which every claim shows. A take's id is a digest that includes its queue and its worker, and each heartbeat or ending is checked against its own token as it is applied.

## Test

`a_worker_that_claims_its_session_with_other_queues_must_start_a_new_one` in the state, and `a_claim_with_other_queues_neither_gets_nor_keeps_alive_its_session` in the core, under both versions.
