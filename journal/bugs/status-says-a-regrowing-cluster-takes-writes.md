# The status says that a restored cluster takes writes while it still waits for a replica

A model testing the operator's tools found this in 0.2.0, on real processes. `regressions/run status_says_a_regrowing_cluster_takes_writes` shows it.

## How it shows

A group of three is restored without one replica, as the runbook allows: two are started, and the first gets `trust-disk`. The status says "taking writes" and "2 of 2 replicas count towards a majority".
Every submission gets "the cluster has been restored, and waits for its other replicas". The status names the missing replica, but does not say that it stops anything.

## The promise

[The status](../../docs/operating/runbooks/README.md) says whether writes are taken, and if not, why. It then exits with 6.

## Cause

`takes_writes` (`crates/server/src/api/monitor/mod.rs:228`) asks only whether some replica serves. The refusal comes from the state, in `check_restored` (`crates/state/src/admission.rs:53`), and nothing in the status reads `is_regrowing`.

## Control

Once the third replica has been started, a job is saved, and the status is true.

## Fix

A replica's status has `refuses_new_work`, and its bulletin carries that to the others. The cluster takes writes if some replica serves and has no such refusal. Otherwise the summary quotes it, on the command line and in the console.
Full disks had the same mistake, which a model testing as a user found, and have the same fix: `status_says_taking_writes_with_full_disks`.

`unavailable` and `/readyz` were left alone. Balancers, gateways and commands go by them, and such a replica must still get reads, workers' results, and the removal that ends the wait.
