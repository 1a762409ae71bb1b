# The tests' MySQL sometimes did not start after a kill

**Found by** the CI: `test_racing_attempts_under_every_fault` waited 30 s for a server that it had killed and started again. The server's log had been deleted with it.

Our first guess was that callers who waited for recovered locks had used up its connections. The rig now shows the last refusal and the log. With those, and with a copy of the test that only crashed the databases, it failed once in about 65 runs on a busy machine: the port was closed, and InnoDB had dumped a damaged page.

**Cause.** The rig turned the doublewrite buffer off. We infer that a kill ended the write of a 16 KiB page between two of the kernel's pages, which only that buffer repairs. Gavel had no part in it.

**Fix.** The buffer is on, as it is by default. The failure is too rare for the runs since to prove that it is gone.
