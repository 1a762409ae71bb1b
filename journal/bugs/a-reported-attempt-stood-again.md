# An attempt stood again after its worker had reported it

**What happened.** In the simulator, a job was still `running` 160 s after its worker had sent its result, and its concurrency key's line waited behind it. The seed was drawn by an unrelated change to how long the log is kept.

**The cause.** The worker's lease had lapsed, and the job had been released and then shelved. The worker returned, and reported at once. Applying reads no disk, so the report found no job, and was dropped.
Reinstating a returned worker's attempts takes several entries. The page came back before this attempt's turn, so it stood again, on a worker that had nothing more to say.

| option | |
| --- | --- |
| keep released jobs off the shelf for their 2 minutes | the result would count. But a page is cut from the end of a lane, so one such job would stop its lane's sweep, and admission with it |
| keep the result until the page is back | a second place for results, with a bound of its own |
| **forget the lapsed attempt when its report finds no job** | chosen. The job runs again, as it would have if the worker had been later. An at-most-once job or a last attempt is never released, so it is never shelved |

The state's test fails without the fix, and needs no seed.
