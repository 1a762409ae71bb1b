# If what feeds `--completes` is killed, its job fails for good

Found by a model testing the command line.

**How it shows.** A worker's program pipes a step into the guide's command, under `pipefail`. The step gets SIGKILL on the first attempt only. The job is `failed` after one attempt of ten.

**Promise.** [The command line](../../docs/guides/programs.md): the command gives up only if it can never work, and a fault of the machine fails only the attempt. This is [a fixed bug](a-local-fault-failed-jobs-for-good.md) in another form.

**Cause.** Only a failure to read is a `LocalFault`. Input that ends early is `invalid` like any other bad JSON (`crates/cli/src/client/payload.rs:36`), and `can_never_work` takes that as the request's fault.

**Control.** If the command runs only after the step has succeeded, the second attempt succeeds.

**Fix.** JSON from a file or a pipe that ends early is a `LocalFault`. A program that always writes it so now uses up its attempts before it fails.

**Test.** `killed_producer_fails_the_job_for_good`.
