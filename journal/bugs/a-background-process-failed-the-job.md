# Under `gavel worker`, a background process failed a job that exited with 0

Found in 0.2.0 by a model testing the command line.

**How it showed.** Four of four programs failed for good after 11 s: a `sleep` with its input closed, two that inherited a spent pipe, and a loop around `$(...)`.

**Cause.** Whatever might be a filter of the output was waited for, and was then taken to be one.

**A wrong guess.** The report proposed that a closed input makes no filter. But `read all; exec <&-; sleep 2; echo $all` is one, a test demands its output, and nothing in `/proc` tells it from `sleep 100 <&-`. The two can only be waited for alike.

**Fix.** A pipe from a process's own descendants makes it no filter, so the loop goes after a second. For the rest, two signs are weighed after the 11 s: output that is missing or still coming, and a process that is at work or has unread input.
With neither, the job succeeds with its output. With both, it fails as before. With one, it succeeds, and its result says that it was dropped, so that half of one never passes for the whole.

**Cost.** Such jobs still take 11 s. A filter that has read everything and then sleeps for over 11 s, after other output has arrived, was taken for an idle process, [until such results were dropped too](a-silent-filter-shortened-a-result.md).

**Tests.** `background_process_fails_the_job`, and `a_process_that_only_looks_like_a_filter_fails_no_job_and_a_doubtful_result_is_not_passed_off`.
