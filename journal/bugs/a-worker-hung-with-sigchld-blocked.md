# A worker hung with SIGCHLD blocked

Found by a model testing the clients.

**How it showed.** Under a parent that blocked SIGCHLD, `gavel worker`'s jobs stayed `running` after their programs had exited.

**Cause.** A signal mask is inherited, and nothing cleared it. The same held for any node's SIGTERM.

**Fix.** `main` clears the mask before any thread starts.

**Test.** `worker_hangs_with_sigchld_blocked`.
