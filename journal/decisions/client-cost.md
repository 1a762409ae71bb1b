# What clients, shards and workers cost

**The problem.** To run ten times the peak on 32 cores beside five replicas, a part may cost about 10 µs and a client's call about 12.

**Measuring.** Our first method was wrong: the whole topology at a sixth of the rate. Cost depends mostly on batch size, and so on how far behind the
cluster is. One build gave 18 and 32 µs a part in two runs. A twelfth of the topology at a twelfth of the rate gives each shard, worker and connection
its true load, and repeats better:

```sh
gavel-lab run workloads/tallowbrook-tenfold.toml --out /tmp/cost --set transactions.rate=25000 --set jobs.rate=12500 --set duration_s=6 \
  --set warmup_s=2 --set cluster.shards=50 --set cluster.workers=167 --set cluster.clients=5 --set cluster.load_processes=1
```

The figures are `lab_cpu_s` in µs for each part, call or job, from two runs each. The machine had a load of about 40, so ignore differences under a fifth.

| each row adds to the last | shard | client | worker |
| --- | --- | --- | --- |
| at first | 23.5, 23.0 | 17.9, 18.4 | 16.3, 18.1 |
| [a journal and a map](shard-storage.md) | 17.1, 11.8 | 22.7, 15.7 | 18.0, 14.0 |
| one history write for all busy shards; threads by expected load; borrowed JSON; rare waits boxed | 11.8, 10.8 | 18.2, 19.2 | 17.6, 17.3 |
| an undo list in `Store`; smaller call futures; 1 ms gathering; one heartbeat timer | 10.6, 13.9 | 14.7, 15.1 | 17.2, 18.1 |
| at first, over 10 s | 22.5, 28.7 | 16.6, 22.3 | 14.9, 20.8 |
| at last, over 10 s | 12.1, 12.4 | 14.8, 15.1 | 17.4, 18.0 |

Two 30 s runs, which include checkpoints, gave 10.4 and 10.8 for shards against 30.9 at first. Those two were short of processors, so their batches were large.

- **The history** must reach the kernel before a shard's batch does. Shards now act, yield, and then save, and whichever saves first flushes for all.
- **Threads.** Fifty unsynced shards had two threads whatever their load. Skew gives the first process a quarter of all parts, and most others need one thread.
- **Gathering.** The generator sent whatever fell due in 200 µs, which on five connections is under two calls to a write. When connections carry 1,000 calls
  a second or more, it now gathers for 1 ms. That adds about 0.4 ms to the lateness, which every latency includes.

**Wrong guesses.** First touches of memory were a symptom: they show in the profile only once a backlog has formed. Reusing the worker's heartbeat timer made
no difference that we could measure; a worker's profile is flat, a cache miss here and there across its tasks, channels and timers.

**Left alone.** Zipf draws are 3% of a client, and a cheaper method would change which operations a seed gives. Parsing the payload again at commit is about 2% of a
shard, and avoiding it needs state in the `Shard` trait. Framing in h2 and tonic is small once calls are batched. The largest item left, a fifth of both clients
and shards, is in the kernel, and looks like the cost of waking the receiver of each socket write. Next would come encoding a request without cloning it, and a
`Reply` smaller than 288 bytes.
