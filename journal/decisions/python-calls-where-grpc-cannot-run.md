# Python's calls where gRPC cannot run

Under gevent's monkey patching, the first call hung its process past any deadline, and gRPC's own `init_gevent` did not help. After a fork, a client could only raise, even a new one.
Both are how web servers commonly run.

| option | why not |
| --- | --- |
| gRPC's fork support | it starts threads in every forked child, and now and then aborts one |
| the HTTP API | a second implementation of the search, retries and lineage, and it cannot carry bytes |
| raise at once | clear, but leaves those servers without a client |
| **make the calls in a child process** | chosen. It runs the same code as any other client |

Each call gets a socket pair, one end of which is passed to the child. One shared socket would need a reading thread, and under gevent an event loop in a greenlet is visible to all the others.
The cost is a Python's start on the first call, and an open file for each call in flight. If the child dies, its calls are in doubt, and its notes of which lineage an unanswered key was sent under are gone, as when any program restarts.

A worker still cannot run in either case, and says so at once.
