# Under `gavel worker`, a silent filter shortened a result

Foreseen, as a cost, by the model that made [an earlier fix](a-background-process-failed-the-job.md). No release has it.

**How it showed.** A program printed one line, and a second through a filter that read it and slept. The job succeeded with the first alone, and no sign of the loss.

**Cause.** An idle process that still held the output after 11 s was taken to have none of it in hand.

**Fix.** Output that has not ended is never a result. The job succeeds, since its program did, with `gavel: result dropped: ...`.

**Cost.** A whole result is dropped too if the process only looks like a filter, as `sleep 600 <&- &` does. Redirecting that process's output keeps it.

**Tests.** `silent_filter_shortens_a_result`. Two programs in `a_process_that_only_looks_like_a_filter_fails_no_job_and_a_doubtful_result_is_not_passed_off` now expect the notice.
