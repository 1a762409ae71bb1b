# The SDKs' rules for gateways

**The problem.** Protocol 2 left Go and Python unable to connect. The first Rust connection for it had no tests, and each of its rules had to be written twice more.

**What was chosen.** All three have the same parts: a planner that does no I/O, a list of endpoints, a stream, and a loop that joins them.
The planner's rules are tested on a made-up clock in Rust, and the conformance suite holds all three to what a user sees. [protocol.md](../docs/protocol.md#the-stream) has the rules.

| rule | what became of it | why |
| --- | --- | --- |
| a pause after a stream that closed at once, and another after an early `GoAway` | one rule: the backoff is reset only by a stream that lasted a second | both were the same loop |
| a wait fixed when it was drawn, with a second kind for idle clients | a fraction is drawn, and the limit is worked out from the present state | a long wait drawn in an outage went on after the gateway had fallen silent |
| a list of untried addresses for each round | one list, rotated | an address that was learned during a round had to wait for the next |
| reading a stream that was left for its silence | gone from Go and Python | the next stream brings the same work. Rust keeps it so that the lab can watch the fence |
| slower pings in a long wait | kept | without it, each waiting client sends 8 a second |
| timeouts that follow the round trip | kept | without them, every ping on a slow network starts a connection attempt |

Two rules about addresses came back, a few lines each, because the old tests showed a cost without them. Listed addresses go before given ones that are no longer listed,
or a process that has outlived its first gateways waits 250 ms for each of them. And a given address is tried after each learned one that fails, or addresses that are out of reach delay the only one that works.

**Mistakes found on the way.**

- A caller whose deadline was shorter than the time to the next ping never noticed a silent gateway, as the timer was dropped with the call. It now outlasts the call.
- Refusals of a token were remembered after a new token had worked, so the next lost stream could stop a participant for good.
- The new Go and Python code counted a call as waiting until its caller woke, and so pinged once after every answer. The first test allowed one stray ping, and missed it.

**A wrong guess.** The first rolling restart failed in every SDK, which looked like a gateway's fault. The test had started the gateways from a thread,
and a process that is told to die with its parent dies with that thread.

**Size.** Lines in the connection's folder, without tests, blank lines, comments and imports. The second figure also leaves out options, credentials and the setting up of TLS.

| | before | after |
| --- | --: | --: |
| Rust | 919, 846 | 833, 709 |
| Go | 1,032, 907 | 822, 700 |
| Python | 556, 527 | 489, 460 |

**Measured.** A paused gateway cost a worker or a shard 189 to 383 ms, over 90 pauses in three SDKs, on 32 cores with a load average above 100.
Nine rules were broken on purpose in Python, one at a time. The suite caught eight, and the test of dead endpoints was tightened until it caught the ninth.
