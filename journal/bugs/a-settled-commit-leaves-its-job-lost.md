# A doubt that was settled as committed left its job lost

**Found by** a model testing keys, clocks and restores, by reading. A model testing the operator's tools showed it on real processes.

**How it showed.** The transaction that completed a job was in doubt after a restore, and was committed. The job stayed `lost`, so the runbook's retry would apply its parts again. The next job of its concurrency key had started meanwhile.

**Cause.** A restore lost every running job at once, and a verdict did not look at what its transaction completes.

**Fix.** The job is `held` by the doubt, and keeps its concurrency key. A commit makes it succeed. An abort loses it, since the lost cluster may have run it again. Recording the verdict on a lost job would not stop a retry before the verdict.

**What remains.** A backup from before version 6 is restored as before. A transaction from after the backup does not say what it completes. A held job that is cancelled ends at once, whatever the verdict.

**Test.** `a_job_that_a_doubt_would_complete_keeps_its_concurrency_key_and_ends_by_the_verdict`.
