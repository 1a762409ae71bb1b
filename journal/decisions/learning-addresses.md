# Learning addresses

*Partly superseded:* with [gateways](gateways.md), streams are not moved for balance, and [simpler rules](thin-sdks.md) replaced first choices and spares.

**The problem.** Replicas can be replaced, and a process that knows only the addresses it started with is stranded once the last of those has gone.
Each `Welcome` lists the current ones. But a list cannot simply be added to what was given: it may be out of reach behind a proxy, or spell the same machines
another way. And every address that stays silent costs a search its head start, which doubles: 125, 250, 500, 1,000 ms.

| option | why not, or why |
| --- | --- |
| Replace what was given | Strands whoever is behind a proxy. |
| Go round both together | Four dead addresses in a row add 1.9 s to a failover, and a replica with two spellings gets twice the streams. |
| Compare addresses by looking them up | Says nothing about a proxy, and puts DNS in the way of a failover. |
| Probe the list in the background | 20,000 clients would each dial every replica, to learn what few of them will need. |
| First choices and spares | Chosen. |

These were weighed, not built. One bit decides which set is the first choice: whether a listed address has ever welcomed this process. Only one set is gone round,
so nothing has double weight. The other set is dialled *along with* the second and later first choices. So spares that are useless delay nothing, and
first choices that are useless cost one head start for each spare that has to be tried. A replica lists its own address first, which tells a client that `localhost:7401`
is `127.0.0.1:7401`, and which of its proxies to use when it is sent somewhere. [The protocol](../../docs/reference/protocol/stream.md) has the rules.

`Hello` goes before the list is known, so a stream that is willing to learn says from the start that it is movable. The price, for one that can reach nothing
that is listed, is up to three moves that each waste a head start.

## Other ways to be stranded

The first sketch changed only the search. Reading who else holds an address found four more:

- Python's client dialled again only with its next call, and so learned nothing while idle. It now dials within about two seconds, as the others do.
- An idle stream is owed nothing, so it never noticed that its machine had vanished. All three SDKs now probe after a quiet minute. With a firewall dropping the replica's port,
  idle Rust, Go and Python clients moved after 83, 83 and 84 s. That was one run by hand, and is too slow for the suite.
- The Go and Python workers finish jobs through a second connection, which started from the given addresses. It now also gets what the worker has learned.
  If the given ones have fallen silent, its first search can still be slow.
- `gavel worker` handed its own `--endpoints` to each program. It now hands on the current ones.

An unreachable spare also counted as hope, which would have kept a process that every replica refuses for good from ever saying so.

A move that came in the same frame as the welcome was lost by Go and Python, and taken by Rust for a refusal. All three now treat that frame like any other.

## The tests

The conformance cases passed on their first run, so eleven bugs were planted, each in all the SDKs that it applies to, and every one was caught in every SDK.
Tests that go through a proxy, or that mean one particular replica, now turn learning off, and so does the lab's connection to each single replica. Nothing else in them changed.
