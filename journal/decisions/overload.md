# Overload

*Partly superseded:* [gateways](gateways.md) replaced the fronts' rule for refusing work and the SDKs' rules for dialling, and the failure timeout now starts at 80 ms. The retry budget was [replaced too](retry-budget.md).

**The problem.** The baseline carried 112,000 operations a second. Offered twice that, it completed 2,000, and did not recover when the load
ended. With 22,600 connections on a full machine it also elected leaders that it did not need. Each cause was a remedy that added to the load.

| loop | how it showed | now |
| --- | --- | --- |
| A leader that noticed a stall restarted every deadline, which with enough open work was the next stall. | Every core thread at 100%, rebuilding one table, and the shards idle. | The state notes when deadlines were restarted, and looks at that when one falls due. |
| A late heartbeat began an election, and the election made heartbeats late. | Leader changes with no fault. | See below. |
| Queues were bounded by size, and a full one took longer to drain than clients would wait. | Work was done for callers who had gone. | A front refuses new work while its oldest parcel has waited 250 ms and the log is moving. |
| Every refusal came back as a retry. | Offered load grew with the refusals. | A connection retries twice for each success. |
| A slow dial was given up and begun again. | 20,000 clients redialling, and few connecting. | A slow dial is joined by another, and both go on. A connection that nobody is waiting for lets the others go first. |
| The core thread wrote to each stream's channel. | Waking thousands of tasks was on the one thread that cannot be spread. | It hands a batch to a dispatcher. |

Afterwards, on an idle 32-core machine, one run each: 150,000 a second was carried with a p99 of 699 ms, and 300,000 offered gave 115,000 carried, with
refusals and no election.

**That was not the end of it.** With 22,600 connections [on real machines](../runs/real-machines.md), redials still fed an overload after a failover. See [how that was ended](surviving-a-failover.md).

## Detecting failures

| option | |
| --- | --- |
| A fixed 200 ms | What the baseline had. Quick, but a busy machine is silent for that long. |
| A fixed second, as etcd has | Not built. It alone would exceed the 750 ms that a failover may cost. |
| 200 ms, and more for a peer that has just been slow | Chosen. A peer that comes back within a second is allowed twice that silence, up to 1.4 s, and the allowance wears off. |

The price is that a real failure soon after a hiccup takes longer to notice. At the full allowance, which is more than the 1.2 s for which fronts hold
requests, clients are sent away just before the election. Two scenarios show that the 2 s and 5 s promises still hold then. The options have not been
run against each other at the same commit.

## Our remedies had faults of their own

Reviews of these changes reproduced four. Each now has a test.

- **One dead replica locked out a distant client.** Its instant refusal ended each round of dials, and that cancelled the healthy ones. At a 150 ms round
  trip the client never connected. There are no rounds now: each endpoint has at most one dial, which nothing but a success cancels.
- **The retry budget was one line,** so 200 calls stuck on a reserved key starved a call that had been refused once. A call now jumps the line after about
  2 s, then 4, then 8. This lets a little more retrying through in a true overload. [That budget has since been replaced](retry-budget.md).
- **The budget had no cap on several threads.** It took a failed `try_lock` to mean that a call was waiting, and successes failed each other's. A second review
  measured 31,432 retries saved up against a cap of 64. Waiting calls are now counted.
- **An idle stream kept its share of the allowance for large answers.** 268 idle clients stopped a replica from giving any.
