# A loop that enqueued parcels 1, 2 and 3 shipped 3, 3 and 3

**Found by** a tester, with one dict that a loop filled in and gave to `tx.enqueue`.

**Cause.** Python's `tx.enqueue` and `tx.complete`, and Go's `Enqueue` and `Complete`, kept a reference, and encoded it at the commit.
A search for the same mistake found it in Python's `AsyncClient`: an `async def` runs nothing until it is awaited, so calls that were gathered all sent the last value.

**Fix.** Each encodes at the call. `AsyncClient`'s four submissions are now plain functions that return a coroutine.
`JobSpec` and `Part` still hold references: they are data, and a program may fill in their payloads after making them.

**Tests.** `test_a_value_is_encoded_at_the_call`, and "parcels" in `test_go_tries.py`.

**Cost.** Those four methods raise for a bad argument at the call, and `inspect.iscoroutinefunction` no longer holds for them.
