# A take that was over was given a job, which was lost

Found by a model testing the HTTP interface, and by one that checked a record of requests under faults.

## How it showed

At-most-once jobs ended as `lost`, and no worker had been told of them:

- A take stalled on its way to a replica. The gateway sent it elsewhere and answered 204. The first copy then arrived, and got a job.
- A gateway was paused, or its link went silent, and its workers closed their connections. Each of their takes cost a job, even 10 s later.

## Cause

A claim was meant to show that the caller was still there, but the replica's handler made it, and that knows only that it has had no release. A take that met a job in its own entry needed no claim at all.
And the handler forgot a call as it answered it, so a release that crossed the answer did nothing.

## Fix

- Before it claims, and before it begins a wait again, the handler asks the gateway. The question is a reply with `has_more`, and the answer is `More` or `Release`, so the link has no new message.
- From cluster version 6 a take never claims. A `Claim` does, and names its offer, so a late copy of either starts nothing.
- The handler remembers at least its last 4,096 answers. A gateway releases only a call whose answer it has not taken, so a release hands that job back.
- Each copy that hands back takes one claim away. Before, two copies that had both claimed and both gone kept the job.

At version 5 the handler holds a job that the state has given at once until the gateway has vouched, and hands it back otherwise. That still loses it if the link stays silent for the whole lease. A gateway of 0.2.0 cannot be asked.

Rejected:

- Remembering takes that ended empty. A `request` may be repeated after a 204, and it does nothing for a silent gateway.
- Taking any later ping for the gateway's word. A ping can be as stale as the take.
- Handing back alone. The release may never arrive, since a gateway closes a link that has been silent.
- Answering with `is_interrupted`, which 0.2.0's gateways would send again. In an outage they would pass it on as a 204, while a claim was in doubt.

## Leads

A take that was released while its outcome was in doubt was never withdrawn. That is so, by reading, but it can now get only an offer.
What remains is a claim that was vouched for, and whose answer or hand-back is lost with its link or replica. That is the guide's lost answer.

## Cost

Every job over HTTP takes two commits and a round trip to the gateway, where one that was ready took one commit. So does a repeated `request`. That was not measured.

## Test

`crates/core/src/handler/tests/takes.rs`, and `late_copies_of_a_take_and_of_its_claim_start_nothing` in `crates/state/src/tests/takes/offers.rs`.
