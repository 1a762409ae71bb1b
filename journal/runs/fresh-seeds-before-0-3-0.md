# Fresh seeds before 0.3.0

5,950 seeds, on debug builds. Seven failed, and none lost work or ran any twice. Each used 0.7 to 1.1 s of a core, but for those from 9 billion, which use 8 ms.

| code | seeds | failed |
| --- | --- | --- |
| d275e338 | 200 from 410,000,000 above each billion from 0 to 9 | four, [by the referees' mistakes](../bugs/seeds-with-polling-workers-failed-on-documented-behaviour.md) |
| with a first cure for those | 400 from 420,000,000 above 4 and 6 billion | 4420000253, likewise |
| fd6983b7 | 300 from 430,000,000 above 0, 1 and 3 to 8 billion | the two below |
| f4062ef5 | 150 from 440,000,000 above 0, 3, 4, 6 and 8 billion | none |

**5430000228: no new work within 5 s.** After a second restore, replicas that remembered 0 to 64 recent keys refused submissions, as looked up too slowly, and shed the rest. No server can be given that setting, and [the guide lists the failure](../../docs/internals/simulator.md#seeds-that-are-known-to-fail). With the servers' 4,000,000 from that restore on, the same story resumes in 0.3 s.

**5430000260: "a restored cluster must reuse no epoch".** The first restore's machine had a clock 4.5 s fast as it opened its first epoch. 1.4 s later the same backup was restored again. The runbook demands `--epoch-above` for that, which the simulated operator never gave. It now does, just when the backup is from before that restore and the lost epoch is ahead of the time. The seed then passes, and no check changed. None of the 2,100 seeds that CI runs from 3, 5 and 7 billion meets that condition.
