# The SDKs' rules for gateways

**The problem.** Protocol 2 left Go and Python unable to connect. The first Rust connection for it had no tests, and each of its rules had to be written twice more.

**What was chosen.** All three have the same parts: a planner that does no I/O, a list of endpoints, a stream, and a loop that joins them.
The planner's rules are tested on a made-up clock in Rust, and the conformance suite holds all three to what a user sees. [protocol.md](../../docs/reference/protocol/stream.md) has the rules.

| rule | what became of it | why |
| --- | --- | --- |
| a pause after a stream that closed at once, and another after an early `GoAway` | one rule: the backoff is reset only by a stream that lasted a second | both were the same loop |
| a wait fixed when it was drawn, with a second kind for idle clients | a fraction is drawn, and the limit is worked out from the present state | a long wait drawn in an outage went on after the gateway had fallen silent |
| a list of untried addresses for each round | one list, rotated | an address that was learned during a round had to wait for the next |
| reading a stream that was left for its silence (any other is read for 1 s, for its calls) | gone from Go and Python | the next stream brings the same work. Rust keeps it so that the lab can watch the fence |
| slower pings in a long wait | kept | without it, each waiting client sends 8 a second |
| timeouts that follow the round trip | kept | without them, every ping on a slow network starts a connection attempt |

Two rules about addresses came back, a few lines each, because the old tests showed a cost without them. Listed addresses go before given ones that are no longer listed,
or a process that has outlived its first gateways waits 250 ms for each of them. And the given addresses are tried after a learned one that fails, or addresses that are out of reach delay the only one that works.

**Addresses that are out of reach.** With its rests taken out again, the test of three failovers in 4 s, past 12 listed addresses that never answer, failed in every SDK.
Two rules were to blame. One given address was tried after each learned one, so reaching the third cost three timeouts. And a timeout doubled with every attempt,
even those that were refused at once or belonged to an earlier search, so each soon took 2 s.

| option | a failover, worked out | |
| --- | --: | --- |
| double only for this search's timeouts | 1 s, and backoff | not enough by itself |
| also try all the given addresses after a learned one fails | 0.25 s | but a process that has outlived its given addresses would wait for each |
| also go back to the learned ones after a given one times out | 0.25 s | chosen. Neither kind costs two timeouts running |

**A limit that is too long.** The backoff of up to 4 s while unavailable makes simulated seeds miss the 5 s for open transactions (648 and 1000000211, among others).
With only twice `retry_after_ms`, all the seed tests pass, so that is the rule.

**Mistakes found on the way.**

- A caller whose deadline was shorter than the time to the next ping never noticed a silent gateway, as the timer was dropped with the call. It now outlasts the call.
- In Rust, a second move within a second stopped the reading of the first stream, and left its calls in doubt.
- Refusals of a token were remembered after a new token had worked, so the next lost stream could stop a participant for good.
- The new Go and Python code counted a call as waiting until its caller woke, and so pinged once after every answer. The first test allowed one stray ping, and missed it.

**A wrong guess.** The first rolling restart failed in every SDK, which looked like a gateway's fault. The test had started the gateways from a thread,
and a process that is told to die with its parent dies with that thread.

**Size.** Lines in the connection's folder, without tests, blank lines, comments and imports. The second figure also leaves out options, credentials and the setting up of TLS.

| | before | after | with congestion control, and calls that finish on the old stream |
| --- | --: | --: | --: |
| Rust | 919, 846 | 833, 709 | 902, 782 |
| Go | 1,032, 907 | 822, 700 | 824, 702 |
| Python | 556, 527 | 489, 460 | 538, 509 |

The aim is 700 for the second figure. Go comes close by having a value, and not nil, stand for no stream, and by failing a call when its stream's context ends.
Rust misses it. It alone lets clients and participants share a stream and reads a silent one, and its count includes the public `Connection`.

**Measured.** A paused gateway cost a worker or a shard 189 to 383 ms, over 90 pauses in three SDKs, on 32 cores with a load average above 100.
Nine rules were broken on purpose in Python, one at a time. The suite caught eight, and the test of dead endpoints was tightened until it caught the ninth.
