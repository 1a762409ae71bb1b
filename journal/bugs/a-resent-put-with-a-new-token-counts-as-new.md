# A schedule's put that is resent with a new token counts as new

Suspected by a model reading the code, and then shown on 0.2.0's binary.

**How it shows.** A schedule is put twice, each time with its own `Idempotency-Key`. The caller's token is replaced, and the first put is sent again. It undoes the second. With the old token it changes nothing.

**The cause.** Copies are known by a digest of the key and the whole change, which names its actor, and so the token's id. Deletions share the digest. Those of queues' changes, bulk changes and retries leave the actor out.

**The fix.** From cluster version 6 the order is wrapped in an `Order::Once` with a digest that has no actor. The schedules' own record keeps both, and knows a copy by either, so a request that was first sent before the raise is still known by the old one.
Version 5 keeps the bug, since its replicas must work out the digest as 0.2.0 does. It costs 4,096 more digests in the state.

**Rejected.** The plain rule of `Order::Once` would work at version 5. But it forgets a deletion which found nothing, and schedules' changes would push out the record of queues' changes.

Test: `resent_put_with_a_new_token_undoes_a_later_one`.
