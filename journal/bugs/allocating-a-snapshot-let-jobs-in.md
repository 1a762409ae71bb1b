# Allocating a snapshot let jobs into its room

**Symptom.** `snapshot_lets_jobs_into_its_own_room` passed in two local runs of the whole suite, and failed on the build server, which printed only that it had. It looked like a flaky test. Run 32 times, it failed 8 times with its own complaint, so the product was wrong.

**Cause.** A replica that judges its disk subtracts what a snapshot in progress has yet to take: the draft's length, less its blocks. That was sound while the draft was made sparse first.
Then 5035cb72 allocated the draft in one call, so that nothing else could take the room. On a file system in memory, `fallocate` takes its pages one by one, and sets the length last.
A reading meanwhile saw a draft that wanted nothing, on a disk with less than a snapshot free. That is the one state in which jobs are let start, so as to make the snapshot smaller.

**Fix.** The draft gets its length first, and is then allocated. The monitor also reads the draft both before and after the disk, since one can begin between two system calls. With both, 64 runs of 64 passed. They were not tried apart.

| rejected | why |
| --- | --- |
| believe "no snapshot fits" only after two readings | It guesses how long allocating takes |
| go back to a sparse draft | Other files could take the room again |

**Left.** Freeing the old snapshot is gradual too. A reading during it can let jobs start for one glance, when no snapshot is being saved. That was read, and not seen.

**Lesson.** One failure in four survives two green runs more than half of the time. After changing the code behind a reproduction, run it with `--repeat`. The closing list of a run now quotes each failed case's complaint.
