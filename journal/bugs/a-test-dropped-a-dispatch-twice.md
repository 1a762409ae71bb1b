# A conformance test dropped a dispatch twice

**How it showed.** `test_a_dropped_dispatch_is_fetched_and_a_dropped_ending_is_sent_again[python-blocking]` failed once on a slower machine, with "gave up waiting until both endings are dropped", and no log.
The first suspect was the Python worker, which had just been rewritten. Beside four busy loops on four cores it failed once in 40 runs, and the proxy's record showed this:

| the cluster sent | the proxy |
| --- | --- |
| the first grant, with an invitation to end attempts | passed it. The test began to drop dispatches, and enqueued a job |
| dispatch 1 | dropped it |
| the grant of the worker's second claim, which announced dispatch 1 | passed it, so the worker's position rose to 1 |
| dispatch 1 again | dropped it too |
| dispatch 2 | passed it. There was no gap, so the worker had no reason to ask again |

**Cause.** The test's. Since cluster version 7 a new worker claims twice, and the test began after the first grant. No real stream loses an announced dispatch and goes on, so the worker was right, and any SDK could have failed.

**Fix.** The test waits for `Proxy.until_declared`. It also demands an ending of each dispatch now, where one that was sent twice would have done.

**The rest of its kind,** from reading the other tests that use the proxy:

- Ten more meddled, counted claims or used a short timeout while the second claim could be under way. They wait too.
- The proxy recorded a reply after passing it on, so a test that had seen the SDK act could miss the reply in the record. And it recorded a request before choosing its hook, so a test that saw it "dropped" could still let it pass. Both orders are now fixed in the proxy.
- `test_cancelling_a_job_stops_its_handler_even_if_the_word_is_lost` dropped `revoked`, but the word is now `stop`, so nothing was lost. It drops that, and waits until it has.
