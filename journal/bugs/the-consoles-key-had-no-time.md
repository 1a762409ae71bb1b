# The console's key for a change had no time

Found by a model reading the fix that makes a restored cluster refuse an earlier request's key. It was not run across a real restore.

**Cause.** The console made its `Idempotency-Key` of four random numbers. Its "Try again" sends the same key however much later, and a restored cluster takes an untimed key for new. So a job could be retried twice.

**Fix.** The key is a UUIDv7.

**Cost.** After a restore, the console's retries and bulk changes get `key_expired` until the browser's clock has passed the cut-off.

**Left.** `gavel job retry`, and a gateway that is given no key, still make untimed ones. Those are sent again only within one command or request.

**Test.** `the_key_of_a_change_carries_its_time`.
