# A gateway that moves in vain moves less

**The problem.** A gateway compares its home, which has its load, with replicas that it only pings. On a machine that is short of cores, every home therefore looks late, and each move has every session claimed again.
We saw it when the host took 4 to 9 of the machine's 32 cores: the nine gateways of `tallowbrook-failover` changed homes several times in most seconds, with no fault in force.
In the same sitting `retry-storm` moved as often for its first 12 s. That is probably why it is slow before its fault, which comes 6 s after the load begins.
The script is in the commit "Keep an experiment in the history: Trace the worst seconds of a run".

| option | verdict |
| --- | --- |
| as it was: only the wait before a failover doubles, and is forgotten 2 s after the move | a home that is late for less is still left as slow, after about a second |
| remember each replica's delay under our own load | not built. It has to try every follower before it stops |
| move only on the replicas' own verdict | not built. They cannot see one gateway's link |
| **each flight doubles every wait, up to 16 times, until the home has been prompt for 6 s** | chosen |

A failover still waits 1 s at most. The price is that a second slow home, soon after the first, is left later.

**A follower that its last gateway has left is avoided for 30 s,** if three other replicas serve. A link that drops packets only above some rate looks sound to whoever pings it, and empty, so gateways would take turns at it for balance. That cause of `slow-link`'s moves comes from reading.

Each rule has an exact test in `crates/gateway/src/tests.rs`. Neither was timed by itself at full size.
