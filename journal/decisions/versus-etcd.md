# Measuring against etcd

**The problem.** Someone who needs a coordinator could keep its log in etcd. We wanted to know what Gavel gains over that, from a
comparison that etcd's maintainers would accept. [docs/internals/lab.md](../../docs/internals/lab-comparisons.md#against-etcd) gives the method; this is how we came to it.

| choice | the alternative, and why not |
| --- | --- |
| One workload for both, with the same generator of arrivals, keys and payloads, and the same code for percentiles and gaps | Each system's own benchmark: the figures would not mean the same thing. |
| Open loop, and one rule: the p99, counted from when work was due, is within 250 ms | A closed loop slows down with the system, and so hides its stalls. A tighter bound would favour Gavel: etcd is at its fastest with waits of 100 to 200 ms. |
| A fresh cluster for each step | One long ramp is quicker, but each step would inherit the last one's backlog and data. |
| Gavel's trial is a plain `gavel-lab run` | A lighter driver would free cores, and leave the history unchecked. |
| Ten message types declared by hand | The `etcd-client` crate needs `protoc` to build, and we make four calls. |

etcd is only the log here: two writes, with nobody to ask for a vote. Gavel's wait includes both shards voting and syncing, on the same cores and disk.
etcd's client is tuned for each question, with many calls in flight for throughput and short attempts for failover, while Gavel's keeps its defaults.
So of etcd's fault trials only the gap should be quoted: the small window that finds a new leader quickly is slow to clear the backlog.

**A wrong guess.** The first search believed every failure. A compiler was running during etcd's first step, 10,000 a second failed, and the search settled
on 9,143, which made Gavel look 10.3 times as fast. The next run put etcd at 21,793. The rate that ends a search must now fail twice, for either system.

**The first figures**, from that next run. The machine's 32 cores were shared with other work (load average 22 to 63), and Gavel had not been tuned.
They show where we started, and are no benchmark.

| | Gavel | etcd 3.7.5 |
| --- | --: | --: |
| transactions a second, sustained | 67,689 | 21,793 |
| p99 there, ms | 163 | 182 |
| p99 at etcd's rate, ms | 76 | 182 |
| the most in any step | 96,309 | 21,793 |
| replicas' CPU seconds for 1,000 | 0.14 | 0.69 |
| one client's p50, ms | 4.9 | 3.5 |
| gap after a pause, ms | 212 | 1,099 |
| gap after a kill, ms | 18 | 1,463 |

Debian's etcd 3.4.23 sustained 9,114 a second in a search of its own, so a claim should be made against a current version.

**What it found.** Offered 218,100 a second, Gavel completed 5,034, and took over a minute to clear the backlog. It broke no promise, but etcd behind its
window of 2,048 kept three quarters of its best rate at nearly twice that load. Gavel also lost for a lone client, who waits for three syncs in a row
(the begin, the vote, the decision) where etcd's waits for two.
