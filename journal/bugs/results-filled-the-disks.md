# Open jobs' results filled the disks

**Found by** a model testing the fix for [a burst](a-burst-ran-through-the-reserve.md).

**How it showed.** 8,000 small jobs were taken onto disks of 256 MiB, and each ended with 60 KB. Replicas stopped.

**Cause.** The reserve stopped only new work, and nothing bounded what finishing the old could add.

**Fix.** A result cannot be refused, so the start is held back. The leader works out how many of the largest results the disks could still take, counting each twice, and logs that as a limit on running attempts.
The state keeps to it by lowering the budget of placement, so what is left simply stays due. It leaves 16 MiB and a snapshot, for cancellations and expiry.

**Not chosen.**
- *Charge 64 KiB for each job that is admitted.* A million waiting jobs would need 61 GiB.
- *Hold results back at the gateway.* That needs no new cluster version, but timeouts would then charge jobs whose work was done.
- *Only pause all starts below a threshold.* The results of 20,000 running jobs can be ten times the least reserve.

**Cost.** It waits for cluster version 6. About 8,000 attempts can run for each GiB that is free, however small their results turn out. Transactions' results are still not charged beforehand.

**Tests.** `large_results_fill_the_disks` in `regressions/`, and `no_more_attempts_run_than_the_leader_has_found_room_for`.
