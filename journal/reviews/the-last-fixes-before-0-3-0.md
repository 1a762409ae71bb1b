# The last fixes before 0.3.0

A model testing the latest fixes read them, and attacked their authors' debug builds on real processes, for twenty minutes on a busy machine.

| commit | what ran | result |
| --- | --- | --- |
| 741e50a3, a program's margin | ten mixes of background process, timeout and sync | **regression:** a plain process cost the result with under 1.14 s left, and timed the attempt out with syncs of 50 ms. Its byte order mark was only read |
| 005ec0e5, the answer to that | the same ten | those passed. [Syncs of 0.3 s still time it out](../bugs/an-exited-program-times-out-on-slow-disks.md) |
| ea1f9adc, the draw of deferred queues | a line of 200,000 rows in 400 queues | **regression:** unrelated rows waited 2 to 7 s, where 0.2.0 took 0.05 s |
| 58122942, which undid it | only read | the SQL is as in 7033febc, which passed that run |
| f4629c03, pages and held keys | both finders' cases; 15 random backlogs; due jobs with and without keys | **two stalls, which 0.2.0 lacks:** [behind a held key](../bugs/a-held-key-holds-up-due-jobs-on-a-full-disk.md), and [with none held](../bugs/timers-and-a-line-deadlock-on-a-full-disk.md). Both are older than the commit, which brought the first back and widened the second |
| 0965aeb2, a worker that is cut off | 20 restarts or pauses of a gateway across a deadline | [a result that was in time can still be refused](../bugs/a-gateways-failure-times-out-a-result.md) |
| 4c2d4042 and 7ba7c1eb, generators | 13 kinds of handler | see the leads |
| 48c098a9 and 6d9501a3, room beside a snapshot | their cases; two disks filled by Gavel alone | held |
| 4a6e60eb, slow reads | read, and the finder's case was run | held |
| 4aaa2bb0, late losses | compared with the commit that it undoes; the finder's case | held |
| 739b273a, f5fcf721, c36166dd | read, and their cases were run | held |

An earlier tester's load and checker also ran on f4629c03 for 100 s, with three replicas, amid kills, pauses, cuts, slow disks and full ones. It read back 69,727 keys, and found nothing.

## Leads

- A Python handler that does its work and then returns a generator to which it gave its attempt still fails for good. One that only returns a generator of its own, without the attempt, succeeds with nothing run. Nothing tells these from their opposites.
- By reading, 48c098a9 widens [the smaller snapshot's bug](../decisions/room-on-full-disks.md): where none seems to fit, jobs are also offered the room that the draft has taken already.
- By reading, with two slow readers in the preferred zone, reads of 8 s keep the second as the leader for two minutes, although a third is quick.
