# With a huge deadline, a Python call raises `ValueError` although its work is saved

Found by a model testing the SDKs.

**How it shows.** `enqueue(..., deadline=sys.maxsize)` raises `ValueError: Value out of range`, and the job is waiting in its queue.

**Promise.** [Python](../../docs/guides/python.md#errors): an error tells a refusal from an unknown outcome, and carries the key. `enqueue_many` says that nothing has been sent after a `ValueError`.

**Cause.** The request is put in the stream's frame before its `wait_ms` is set, which overflows (`sdk/python/src/gavel/_batch.py:153`). It then goes with no lineage too.

**Control.** After a `ValueError` for a negative `max_attempts`, nothing is saved.

**Fix.** A deadline is cut to ten years, as in Rust. So `math.inf` works too.

**Cost.** None.

**Test.** `python_raises_value_error_for_a_saved_job`.
