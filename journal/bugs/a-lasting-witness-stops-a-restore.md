# A lasting witness stopped a restored cluster

**Found by** a model testing the operator's tools.

**How it showed.** After the runbook's restore, on replicas with `--lasting-witness`, all five stayed `recovering`.

**Cause.** `restore` deleted only the witness that it was told of. The lost cluster's mark then judged the restored log, which was recorded as stale.

**Fix.** A witness names the seal of the directory that it is about, after its mark, where 0.2.0 does not look. A directory that is as a restore left it ignores another directory's witness. A drill's refuses to start on one, and no two replicas can hold one at once.

**Options.** Adding `--witness` to the runbook leaves the trap for whoever forgets it. Ignoring every witness on such a directory would let a copy of it, put back later, pass in a group of one. Tying every witness to its seal would stop it from exposing a disk that was wiped and formatted again.

**Tests.** `the_lost_clusters_witness_does_not_judge_a_restored_disk_but_its_own_does`, `a_drill_leaves_a_live_replicas_witness_alone`.
