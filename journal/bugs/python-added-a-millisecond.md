# Python added a millisecond, so the same job got `key_reused`

**Found by** a model testing the SDKs.

**What happened.** A job that was saved over HTTP with `timeout_ms` 16100 got `key_reused` from Python with a timeout of 16.1 s.

**Cause.** Times are rounded up, and `16.1 * 1000` is just over 16100. Go and Rust count in integers.

**Fix.** Round to microseconds first.

**Cost.** A job that the old SDK saved with such a `timeout` or `backoff` has the extra millisecond, so the new SDK's repeat of it gets `key_reused`. It does not run twice.

**Test.** `test_whole_milliseconds_are_sent_as_they_are_and_others_rounded_up`.
