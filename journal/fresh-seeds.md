# Fresh seeds over the old-disk families

The plain, regrouping and restoring families, after candidates began to ask for votes at once. Each range was named before it ran, and stopped at its first failure.
22,310 seeds passed, and five failed. None of the five lost saved work.

| code | first seed | of | result |
| --- | --: | --: | --- |
| with that change | 40,000,000 | 2,000 | 40001705 failed. The simulator read a shard that had not yet claimed its session again. It now waits for that |
| | 40,002,000 | 2,000 | passed |
| | 1,040,000,000 | 4,000 | passed |
| | 3,040,000,000 | 2,000 | 3040000036 took 6 s, against 5. See below |
| | 3,040,002,000 | 2,000 | 3040003170 failed: [a trusted disk was taken for stale](bug-new-a-trusted-disk-under-a-slow-clock.md) |
| with [H15](bug-h15-a-newcomer-that-never-came.md)'s fix too | 41,000,000 | 5,000 | passed |
| | 1,041,000,000 | 2,500 | 1041002232 failed: [a silent stream hid its gateway](bug-new-a-silent-stream-hides-its-gateway.md) |
| | 1,041,002,500 | 2,500 | passed |
| | 3,041,000,000 | 2,500 | passed |
| | 3,041,002,500 | 2,500 | 3041003667 failed: a restored cluster took a timed key from 2 ms before the restore. That was the checker's mistake. The lost cluster had ended over 0.8 s earlier, so it cannot have taken that key, and the checker [now knows which it did](bug-w4-fast-clients-key-runs-again.md#attack) |

In 3040000036, a restore leaves about 600 transactions in doubt, and the leader has a budget of four steps an entry. Nearly every entry until 13 s used that up. The simulator allows extra time only for a budget of one step, and was left so.
