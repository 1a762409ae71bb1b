# Rust calls a handler only when a thread is free

A job that has not begun can be given back at no cost, even an at-most-once one. A Rust handler has two beginnings: its call, where the worker runs, and its future's first poll, on any thread. The worker called each at once, so with both threads of a runtime computing, a job was `lost` that had never been polled.

| option | why not, or why |
| --- | --- |
| call the handler within its task | it would have to be `Send + 'static`, and handlers borrow, the conformance agent's included |
| count a job as begun from its first poll | a handler may start its work before it returns a future, as with `spawn_blocking`. An at-most-once job would then run twice |
| make the first poll where the worker runs | handlers that compute would run one at a time |
| **spawn an empty task, and call the handler once that has run** | chosen. The task must also find that the previous handler has been polled, or a burst would pass all at once |

Only the last was built. It costs each job a trip through the runtime's scheduler, and those trips are made one after another. A worker that shares its runtime, or runs programs, never blocks and makes none.

One gap stays: another task can take the last thread between the probe and the poll. That one job then counts as begun, which is the safe mistake.
