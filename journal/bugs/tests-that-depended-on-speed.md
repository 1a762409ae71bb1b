# Three tests depended on the machine's speed

Models fixing other bugs saw two conformance tests fail once each on a very busy machine. Both were reproduced with 60 spinning processes on four cores. The first guess, that recent changes to the SDKs had caused them, was wrong.

**`test_calls_that_wait_for_a_full_queue_leave_a_token_for_newer_ones`** took 12 retries beyond the budget to mean that its 200 calls had waited long, and so had left the reserve. But the blocking Python agent took up to 4.8 s to start them, and the late ones were rightly spending it.
The 12 are now counted from when the last call has begun. The assertion and its deadline are unchanged. Under that load, 5 of 5 runs failed before, and none of 5 after.

**`test_it_soon_leaves_a_gateway_for_one_that_serves`** allowed 0.5 s for a silence of 0.25 s, a dial, a greeting and a call, each through a proxy in Python. One run of 5 had a median of 0.52 s.
It now allows 0.45 s and three round trips, as measured just before on the open stream. That is stricter while a round trip takes under 16 ms. Subtracting the client's first call would have hidden a pause before every dial.

**`retiring_a_ca_cuts_a_gateway_off`** was not seen to fail, but a link outlasts its CA by only half a second, on purpose. A replacement in which a refusal follows a call of over 0.1 s is now made again. Only one with no refusal passes, and calls follow each other without the former 50 ms between them. The build before the fix failed 6 of 6 runs.

`cut_off_worker_replaces_its_successor` slept for a worker's start, and now waits for it. `relay_misses_rows_of_a_dump` gave the relay 5 s, which nothing promises, and now gives it 30. The two cases of a passing read error gave a restart 8 and 10 s, and now give 30 too. [A review](../reviews/tests-made-independent-of-speed.md) put those three limits back.
