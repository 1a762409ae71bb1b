# W11: jobs went to a worker whose connection had closed

## How it showed

A worker was killed while two replicas of three were down. Of 40 at-most-once jobs submitted after service had resumed, 20 ended `lost` without having been sent.
Separately, a worker that was stopped with two claims unanswered could say goodbye with a job on its way, which then ended `lost` too.

## Cause

A handler that stopped serving forgot its participants and dropped its outbox, with any `DetachWorker` in it. So a later release found nobody, and the worker kept its slots for a whole lease.
A claim that committed after it had been abandoned also left slots that no connection stood behind.

A grant did not say which claim it answered, so the SDKs guessed, and the guess allowed for only one earlier claim.

## Fix

A handler that closes detaches every worker that it had, and keeps those commands through further closes. It also detaches a worker whose abandoned claim is granted. The claim's serial makes a late one harmless.

`SessionOpened` carries the claim's serial, and the three SDKs say goodbye only once their last claim has been granted.

A replica that dies with its worker, or stays cut off, can put nothing in the log; nor can one that skips, by a snapshot, the entry that granted an abandoned claim. Then the lease decides, as for any worker that vanishes.

## Test

Three tests in `crates/core/src/handler/tests.rs`, `a_worker_that_hangs_up_*` and `a_worker_whose_claim_commits_after_an_outage_*`, failed before the fix. The original case now loses 0 jobs of 40.
`test_shutting_down_takes_neither_of_two_earlier_grants_for_its_last` in the conformance suite failed with Python's earlier worker, and passes with all three SDKs.

## Cost

One command in the log for each worker of a replica that stops serving. A new field in the protocol.

## Attack

The fix did not reach a worker that died while its standalone gateway's home was down: no later home was told. The gateway now keeps each worker's last grant, and tells each new home of the workers that left in the last 3 s of service
(`crates/gateway/src/departures.rs`). The replica believes that only with the worker's own token, and the serial makes it harmless to a worker that has claimed again. It costs a new item on the link, and a command in the log for each such worker.
`worker_dies_with_its_gateways_home`, in `regressions/`, failed before and passes now; `only_a_workers_own_token_and_latest_claim_say_that_it_has_gone` checks who is believed.
If the gateway dies too, or never saw the worker's last grant, the lease decides. The original case holds.
