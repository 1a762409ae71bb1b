# The simulator's clients insisted on a full queue

CI found it, as "service must resume within 5 s" in seed 1000000534.

**Cause.** The check was wrong. A leader served 0.2 s after the healing. Two bursts had put one queue over its share of a shelf of 256 KiB, and their last attempts waited, as documented, for the one worker that had not failed them, which had 14 slots. The queue drained steadily, and rightly refused new jobs meanwhile. Each client had eight such jobs to send again, and so thought of no other work.

**Fix.** If no new work has been acknowledged 3 s after the healing, clients give up the orders that a full queue refuses. New work must still be acknowledged within the same 5 s. No seed changes that resumes within 3 s, or meets no full queue.

**Not chosen.** To count such a refusal as service, which would demand less.
