# The TypeScript SDK

It has a client and a worker, and no shard library. It was written from `docs/protocol.md` and the `.proto` files, with the conformance tests and Python's guide and environment variables at hand.

| choice | in place of | why |
| --- | --- | --- |
| gRPC framed by hand on `node:http2` | `@grpc/grpc-js` | one streaming method is all that it calls, and the search needs control of each connection |
| the worker's session on a thread of its own | the main event loop | a handler that blocks the loop would lose the lease |
| messages generated at build time | committing them | they cannot go stale |

The first run of the conformance suite passed 160 tests and failed 3, in 99 s on four cores of a busy machine. Each failure was the SDK's, and the last two were gaps in `protocol.md`, now mended:

- Leaving a silent stream grew the patience, after which the stream no longer counted as silent, so its calls waited 1 s more.
- Heartbeats began with the first grant, which can be held up behind a large job. They now begin with the first claim.
- Handlers' transactions have a connection of their own, which knew only the addresses that were given. The session now passes on those that it learns.

Its speed has not been measured.
