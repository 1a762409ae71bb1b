# SDKs for Python and Go

**The problem.** Users write workers in Python and Go, and the promises have to reach them. Half of each promise lives in the SDK: the fence, the numbering,
the key that is reused, and the difference between refused and unknown. Three copies of those rules will drift unless something holds them together.

## Ports, held to one suite

| option | why not, or why |
| --- | --- |
| Bind the Rust SDK | One copy of the rules, but installing needs a Rust compiler, and Go needs cgo. |
| Unary calls for clients | Less code, but a paused replica is noticed only by a timeout, and workers need the stream anyway. |
| Port it, and test all three with the same tests | Chosen. |

These were weighed, not built. Two things were left out of the ports: sharing one stream among participants, and the administrative calls.
So each client, worker and shard has its own connection, and a process that hosts hundreds should use Rust.

The suite talks to a small agent in each language, and puts a proxy between that and real replicas. Real faults cannot make a stale epoch or a gap arrive
on cue, and an imitation of the server would only test our idea of it. The proxy changes real frames.

## Python has one thread for its I/O

A blocking client and an asyncio one could be two implementations. And a worker that lived on the program's event loop would lose its lease to any handler that
blocks, which is an easy mistake to make. So all the I/O is on one thread of the SDK's, with its own loop, and both kinds of caller hand work to it.

| Python 3.11, three replicas of a debug build, all on 8 cores of a shared machine; one run | |
| --- | --- |
| handing work to the thread and back, median | 0.1 ms |
| a blocking `enqueue`, median | 2.05 ms |
| `enqueue` from 200 tasks | 4,600 to 5,100 a second |
| empty jobs, 200 slots, coroutines | 12,300 a second |
| the same, on threads | 4,600 a second |

The price is that a process cannot fork once it has made a call. It gets an error that says so, where it would otherwise hang.

## Finishing with a transaction

In Rust a handler submits the transaction and looks at the outcome. If it forgets to look, an abort turns into a job that succeeded with no effect.
Python's handler *returns* the transaction, and Go's `Finish` returns an error unless it committed, so neither has an outcome to overlook.

A worker does not cancel its jobs by its own clock when it is cut off. Each new leader renews every lease, so a worker cannot tell that it has lost one, and
guessing would rerun jobs that an outage had left alone.

## Smaller choices

- The Python messages come from an older compiler (protobuf 5.29), because generated code refuses to load on any earlier runtime. The suite's Python tests passed on
  3.10 with grpcio 1.71 and protobuf 5.29, and on 3.13 with 1.86 and 7.37. Only one Python is tested routinely.
- Go's `Store.Get` returns no error. A failed read is remembered and stops the shard, so a method cannot take it for an absent key and have that saved.
- Go's disk is bbolt: pure Go, atomic, and it locks its file, which keeps a paused process from writing under its successor. Its speed has not been measured.
- Debian 12's Go is 1.19, too old for gRPC, so the tests take one from PyPI if they must.

## What the tests found, and missed

The suite passed on its first run, which showed nothing. So 28 bugs were planted, one at a time, in the Go and Python SDKs. It caught 23. The five that it missed were
all about what is left of a worker's earlier session: a late refusal, a late dispatch, or a handler that ends under a number that has been given out again.
One more test catches all five.

Each SDK was also run twice for 40 s, at about 65 orders a second, while streams were cut, held and replayed at random, leaders were paused, and workers and the shard
were killed and paused. All 21,698 orders had one outcome, every count was right, and no attempt started twice. That run is not part of the suite.

The oldest gRPC showed a leak: when the *replica* ends a call, it does not stop the task that feeds it requests. The SDK now does its own writing.

Two things in the suite were changed after a failure. One test sent a worker away for balance in order to get an abandoned stream, on which it then put a stale dispatch and a good one.
The Rust SDK came to close such a stream on purpose, since its replica is well. The test now sends the worker away with a problem, and asserts what it did before.
And a test once missed an abort that the shard had acknowledged. A thread collected what agents printed, and could lag: on two busy cores, 3 lines of 3,600 were late,
and none was missing. Agents now print to a file, which is read at the moment of each assertion. Both changes have [been checked](../reviews/changed-tests.md).

All of the checking above was done by the SDKs' author. A [second reader](../reviews/review-of-catching-up.md) then found two bugs that all three SDKs shared.

Later, on a busy machine, a test once found that a Python worker's last report was not its goodbye. Unlike the other SDKs, it went on with its heartbeats while it waited
for the answer. A new test withholds that answer, which showed the fault every time, and the SDK was mended.

When a replica came to be able to ask for a rest, the ports' searches had to change shape: each endpoint had a loop of its own, so all would have dialled as the rest ended.
They now count the dials that are allowed. A test written for them showed that the Rust SDK still made a dial that had been waiting out its pause, 252 ms into a rest
of at least 1 s, and that was mended. Nine faults in pacing, resting and patience were then planted in each of the three SDKs, and `test_crowds.py` caught all 27.

[Learning addresses](learning-addresses.md) and [carrying a trace](traces.md) have entries of their own.
