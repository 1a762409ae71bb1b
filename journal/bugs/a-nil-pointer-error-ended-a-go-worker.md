# A nil pointer as an error ended a Go worker

Found by a model testing the clients.

**How it showed.** A handler returned a nil `*fs.PathError` as its error. The worker panicked, and an at-most-once job beside it was `lost`.

**Cause.** The worker looks in an error for `Snooze` and `Permanent`, which calls the error's own `Unwrap`. It did that after it had recovered from the handler's panics.

**Fix.** That search recovers too, and has then found nothing. `fmt` and `slog` already survive an `Error` that panics.

**Test.** `go_worker_crashes_on_a_nil_pointer_error`.
