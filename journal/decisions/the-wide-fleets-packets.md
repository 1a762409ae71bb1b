# A wide fleet's packets go round the HTTP/2 library

## The problem

With 22,600 connections (row E), a gateway took 122 to 178 µs for an operation, which is two packets in and two out. The aim was 70.
In a profile, the kernel had 43%, h2, hyper and tonic 12, Tokio 11, our server's layers 11, and the gateway's own rules 6. No function stood out.
The highest were those that touch a connection first: a task's waker, a boxed body, an empty channel. A packet passed three tasks, and each connection's memory had gone cold since its last.
So the cost is probably misses of the cache. That was read from the profile, and not counted.

**The machine was busy throughout,** with a load average of 60 to 130 on 32 cores, and builds were `--release`, without LTO. Runs in turn differed by more than any change did.
So variants ran *at the same time*, or took turns each 1.3 s within one run. Take the ratios from here, and not the figures. Every run was checked.

## What was chosen

Three labs ran side by side, each with a ninth of row E: one gateway, 2,500 connections and 5,000 operations a second. Three rounds of 6 s, in µs for an operation:

| | e667d5a4 | new servers | new servers and SDK |
| --- | --- | --- | --- |
| the gateway | 159, 160, 179 | **122, 106, 131** | 122, 101, 133 |
| clients, shards and workers, with the lab's code | 351, 302, 300 | 349, 302, 298 | **316, 272, 269** |
| p50 until decided, in ms | 6.3, 9.1, 16.6 | 6.2, 7.8, 14.7 | 6.1, 6.9, 15.1 |

| change | by itself |
| --- | --- |
| the bypass, in the server | **26% off a gateway.** Two gateways of each kind served one run of 19,800 a second, and took 60 µs of each operation against 81 |
| the bypass, in the Rust SDK | **10% off its users,** above. It is the product's gain: the lab's code is unchanged. It shows nothing on a few busy connections |
| a loop with a crowd polls every 0.5 ms, and not 0.2 | on the old path, with one loop: from 123 to 105 µs. 1 ms gave 102, and 2 ms gave 100 with 5 ms more at p50. Beside the bypass, its share is within the noise |

A lone caller passes fewer tasks and gains no wait, since an idle loop is never paced. An idle connection has no new timer. Neither was timed.

**The aim is missed.** A quarter off 122 is about 90. The kernel is now about half of a gateway, and four packets take it about 50 µs here, so 70 would leave 20 for all the rest.

## The bypass

`crates/bypass` lies between the socket, or TLS, and the library. The library still opens the connection, reads the headers, and meets every guard.
Then whole, plain messages on the connection's only stream are taken out of what it reads, and put in between what it writes. Anything else is left to it, so bad input meets the same code as before.

Reading is easy: the bypass widens the peer's windows by what it has taken. **Writing is the difficulty,** since the library must never believe in a window that has been spent behind its back.

| way | why not |
| --- | --- |
| spend, and subtract that from later updates | meanwhile the library can overdraw, which ends the connection |
| keep a share of each update | peers update once in half a window, so most messages would find no credit |
| hold the library's frames back until the true window allows | it stops reading while it cannot write, and small windows then deadlock |
| take the connection over after its headers | a stock client or a proxy may open a second call at any time, and the table of headers is inside the library |
| a second protocol, of bare frames | simplest and quickest, but only for new SDKs that meet no proxy, and with every guard written twice |
| **filler:** the library is asked to send 32 KiB of zeros, which are dropped below it | chosen. Its own accounts then stay true, whatever the peer's settings |

Unspent credit could stall a peer that widens its window only when that is empty. So it goes back to the library, as a window update, whenever a message takes the slow way, settings change, or a second call begins.
A second call closes the bypass for good, so a proxy that pools its connections gains nothing.

An [earlier trial](event-loops.md) had the SDK drive h2 in one task, and gained nothing. The library's own state is as cold as its tasks.

## What else was tried

| | result |
| --- | --- |
| sends in batches, by `io_uring`, which this kernel allows | a small C program, with 2,500 connections. In batches of 16, a send took 3.4 to 7.2 µs against 8.1 to 10.6. In batches of 2 there was no gain, and a gateway has about five each time that it polls. That is under 8 µs an operation, for a second way to write that TLS and containers complicate. Not built in |
| holding a shard's frames for 5 ms | gateways from 102 to 94 µs, shards from 86 to 62, and 11% fewer segments, for about 2 ms at p50. Row E's wait is already over its aim, and gathering work in the applier would also merge the messages. Left |
| gathering for clients | nothing to gather: each sends two calls a second |
| a link's frames 1 ms apart | 123 to 112 µs with the old polling, and nothing beside slower polling |
| polling in replicas that serve standalone gateways | their loops from 42 to 31 µs at 1 ms. It adds a wait to each of four hops. Left |
| a relay on each client's host | today's gateway stood in for it: 22 of them, for 100 connections each, beside a run with one, both with five replicas. **Gateways took 480 µs against 121, and the replicas' loops 354 against 65.** At 225 calls a second, a host's calls share no packets, and each relay also pings five replicas every 20 ms. One link would spare most pings, but no call's packets. It can pay only where a host makes thousands of calls a second, and such a host can share a connection, as in row D |

## Open

`tallowbrook-wide` ran once, cut to 26 s with both faults, on a machine that was still disturbed. It carried the whole load and broke no promise, with two elections and 124,000 refused tries.
Its p99 was 1.4 s after the pause, 1.3 s after the gateway's death, and 3.3 s in the worst second. Gateways took 133 µs, and the lab's clients filled their five cores throughout.
The old code did not run beside it, and has passed once too. So [the known issue](../../docs/known-issues/no-processor-time-to-spare.md) stands.

Six faults were planted in the bypass's rules, and its tests found five. The sixth lets a message be sent while the library still has data to write. That is harmless, since there is credit then only if the data is filler.
