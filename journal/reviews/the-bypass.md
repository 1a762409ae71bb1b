# An attack on the bypass, and on gathering

A reader who did not write [the bypass](../decisions/the-wide-fleets-packets.md) compared it with RFC 9113 and the source of h2 0.4.21 and hyper 1.13.1, and then aimed at what that showed.
The machine was busy throughout, with a load average of about 100 on 32 cores.

## What broke

**A caller with a tiny window held an event loop for 30 to 45 ms with each ping.** Filler passes the library no faster than the peer's window allows. With a message waiting behind it, each piece's credit is given back, and buys the next piece.
Behind a window of one byte that is 32,768 turns of the library. None touches the socket, so Tokio never made the task give way, and the next message ordered new filler. Any good token could do it, to the loop that also steps consensus.
A bystander's HTTP reads waited 32 to 51 ms for each such ping, against 7 to 15 ms with 0.3.0.

| way out | |
| --- | --- |
| give back all of the filler's credit in advance | one turn. But it overflows a window that the peer keeps at its greatest, and the lane cannot tell which of the two is the narrow one |
| keep small credit until the peer widens its window | it stalls a peer that does so only when the window is empty |
| end such a connection | an honest slow reader's window can be nearly spent by chance |
| **each turn spends Tokio's budget, and filler in over 64 pieces closes the lane** | chosen. The cost falls once on a connection, in short turns, and an honest peer loses only the shortcut |

The test counted 131,114 turns for five messages before the fix, and 32,769 without giving way. After it, only a connection's first ping is slow, and the bystander waited 8 to 17 ms.

**The Rust SDK's streams named no `user-agent`,** which tonic's channel had added. A proxy may refuse such a request. They now say `gavel-rust/VERSION`.

**The end-to-end tests could take LLVM ten minutes to compile,** when built incrementally. The new transport was suspected, wrongly. `nm --size-sort` showed one test of 300 to 390 KB, six times the next: 41 of tonic's calls were inlined into it.
The first guess was that their array held every answer across every later wait. Checking each answer as it came did not help: LLVM was stopped after four minutes on that unit.
Each call now has a boxed future of its own. The function is 24 KB, and the whole suite compiled in 101 s.

## What held

| tried | result |
| --- | --- |
| a strict client of raw frames. It changed its settings, down to a window of 0, widened windows only once empty or kept them at their greatest, padded, cut frames and messages, sent unknown frames and second calls, and ended its side before the last answers | 60 connections and 820,000 calls. Each was answered once, and no window was overdrawn, leaked or stuck |
| the Rust, Go, Python and TypeScript SDKs, as client and worker, through HAProxy 2.6 in TCP mode and in HTTP/2 mode with windows of 65,535 and 700 bytes, with payloads of up to 60 KB | 7,900 jobs, each with its own result after one attempt. No stream broke |
| the new Rust SDK with 0.3.0's servers, and 0.3.0's with the new servers: TLS, payloads of up to 70 KB, and a paused gateway, a stopped one, a killed leader and a paused worker | the lab checked 18,222 keys each way, and no promise was broken |
| a lost wake-up on a new connection: TLS, one unary call, and no further packet | 8,659 connections, of which the slowest took 40 ms |
| the guards, by reading | a lapsed token, a backlogged stream, a frame of over 256 items and a unary call are all declined, and nothing overtakes them. A message that trickles never enters the lane |
| streams of many GiB, by reading only | positions have 64 bits, and credit and debt stay under 300 KiB. The longest stream that ran carried 21 MB each way |

The 48 KiB that a connection may buffer uncounted was not measured. `docs/operating/security.md` states it.

## What gathering costs

One Rust client read a job again and again, beside eight streams that made 80,000 reads a second. Its median was 11.6 and 5.5 ms, against 8.0 and 4.2 ms before these changes, in runs that took turns.
That is two noisy pairs, but it agrees with the millisecond or two that [the decision](../decisions/lean-edges.md) expects.
The load that starts it counts up to 4 KiB of each reply, so about 4,300 large replies a second are enough. The note of the change now says both.
