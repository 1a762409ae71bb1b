# What surrounds a node cannot stop it

## A log that nobody reads

With full pipes on standard error, one dying worker froze all three replicas, since the core's thread wrote its own lines. Lines now go through a queue of 1 MiB to a thread, and the rest are dropped and counted.
Making the descriptor non-blocking was rejected: the flag is shared with whoever else holds the pipe, and does nothing for a file on a hung disk.
Two further waits were found by reading: the last error, and the report of a panic, either of which would have kept a failed process alive. Both are bounded.

## A name with several addresses

The Rust and Go SDKs took the first address that accepted a connection, and a paused process's kernel accepts them.

| option | why not |
| --- | --- |
| each address is an endpoint in the search | names would need resolving again as they change, in three planners, and it does nothing for commands' unary calls or gateways' links |
| a different address for each attempt | an attempt has 2 s, so two dark addresses outlast a command's 1.5 s |
| **race the addresses within one attempt, until a process answers** | chosen |

gRPC does this itself in Python, and in Go once it is given the `dns` resolver. Rust does it in the connector: a TLS handshake is the answer, and without TLS a spare connection sends HTTP/2's preface.
The order is random in all three, so that a replica which answers but is cut off is not met every time. A name with one address costs nothing more.
A replica tries its peer's addresses one after another, since its links last, and the greeting says whether it has reached the right one.

## SIGHUP

systemd counts death by SIGHUP as a clean exit. `Restart=always` would also restart a replica that has been removed, and would still cost an election. So every node catches it and does nothing.
A worker that was started in a terminal therefore outlives that terminal.
