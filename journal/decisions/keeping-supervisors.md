# Keeping supervisors between attempts

**The problem.** `gavel worker -- true` ran at 27% of `xargs -P16` on four cores. Each attempt started four processes: a copy of `gavel` as its supervisor, two guard shells, and the program. One thread started every supervisor.

| option | why not, or why |
| --- | --- |
| one supervisor for the whole worker | it could not tell whose an orphan is, so it could not end one attempt's processes and spare another's |
| start supervisors ahead of need | hides the wait, but costs the same processor time |
| **keep a supervisor and its guards for the next attempt** | chosen, and the only one built |

A supervisor is kept only if its children are exactly its two guards, which it checks after one attempt and again before the next. Otherwise it kills everything and exits, as before.
It says that it has taken an attempt before it starts the program, so one that was killed while idle costs even an at-most-once job nothing. Idle ones go after 1 to 2 s.

The guards' mark and the process group now belong to a supervisor and not to an attempt. So a process that carried the mark out of the tree, through `at` for example, is killed if that supervisor is killed during a later attempt.

| `sdk/benchmarks/interfaces.py`, 16 slots, a quiet machine of 32 cores | jobs a second | of `xargs -P16` |
| --- | --- | --- |
| before | 1,189, 1,197, 1,040 | 76%, 71%, 72% |
| after | 4,241, 3,665, 3,699 | 257%, 262%, 256% |

`xargs` starts one program at a time, so spare cores flatter both rows. On four cores of a busy machine, one run gave 1,118 a second, which was 278%.
