# The guide's HTTP worker loses a job's result if its connection breaks

Found by a model testing the guides.

**How it shows.** The worker's gateway is killed with a completion unread, and starts again. The job succeeds with `gavel: result dropped: it was refused`, although its result was `"HELLO"`, and nothing refused it.

**Promise.** [HTTP workers](../../docs/guides/http-workers.md#errors-and-repeats): a call with no answer is sent again as it was, and the worker works as printed. A crash costs only time.

**Cause.** curl's `--retry` does not cover a connection that is reset or closed (`docs/guides/http-workers.md:15`), and the fallback at line 29 runs after any failure. By reading, so it does after an outage of over 20 s, and one broken connection ends the heartbeats (line 26).

**Control.** If the gateway only pauses, the job has its result.

**Fix.** `post` reads the status itself, and repeats the call until there is an answer. Only a 400 or a 413 replaces the result. `--retry-all-errors` would have repeated refusals too, and still given up in a long outage.

**Cost.** None.

**Test.** `guides_http_worker_drops_a_result`.
