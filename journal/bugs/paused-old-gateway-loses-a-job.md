# A paused gateway of 0.2.0 can still lose a job after `gavel cluster upgrade`

A model testing the operator's tools found this in a65b1ea3, on real processes.

## How it shows

With `OLD` and `GATEWAY` as the binary of 0.2.0, and `NEW` as this one, the job ended as `lost` in three runs of three. No worker had seen it.

```sh
$OLD cluster init --data a --name a --cluster mixed --alone
replica="server --data a --witness a.witness --name a --cluster mixed --listen 127.0.0.1:23401 --peers a=127.0.0.1:23501"
timeout 2 $OLD $replica
$NEW $replica & server=$!
$GATEWAY gateway --name g --cluster mixed --listen 127.0.0.1:23400 --replicas 127.0.0.1:23401 & gateway=$!
sleep 2
curl localhost:23400/v1/queues/q/take -d '{"worker": "w", "request": "r"}' & caller=$!
sleep 1; kill -STOP $gateway; kill $caller; sleep 1.5
$NEW cluster upgrade --endpoints 127.0.0.1:23401
curl -X PUT 'localhost:23401/v1/jobs/j?wait=finished&wait_ms=12000' -d '{"queue": "q", "payload": 1, "at_most_once": true}'
kill -KILL $gateway $server
```

## The promise

[Leases](../../docs/guides/http-workers.md#leases): an offer whose gateway has failed costs the job nothing, even if it is at-most-once. That is said to hold in full once the version has been raised.

## Cause

The replica claims an offer without asking a gateway that is too old to answer (`crates/core/src/handler/mod.rs:235`). It goes on doing so at version 6, and leaves it to that gateway to close the link.

## Control

With `GATEWAY` as the new binary, the job stays `waiting`.

## Fix

From version 6, the replica withdraws and refuses such a gateway's take as soon as there is news of it, so the job goes straight to another.
The upgrade guide of 0.2.0 says that a paused gateway does not hold up the raise, and exits when it returns. That rules out refusing the raise, and means that the fix costs no caller anything.
Asking the gateway anyway was rejected, since it does not know the question.

`a_gateway_that_cannot_vouch_is_given_jobs_only_until_the_raise` failed before the fix. With the script above, the job now stays `waiting`, and the next take gets its first attempt.
