# Telling that a shard and the cluster have the same past

## The problem

A shard's only evidence was its position, a count of deliveries, and it was checked only when a process started. Two cases at 1ceb87d showed that this gives wrong answers.

- `running_shard_follows_a_cluster_that_went_back`: the cluster issues a number again, the ledger repeats the vote that it gave for other work, and the commit applies that other payload.
- `postgres_goes_back_to_a_copy_that_it_left`: two copies have done as many deliveries, but other ones. Going back to the first silently drops an applied transaction.

## A cluster that has gone back

| option | what it leaves |
| --- | --- |
| compare the position with the last number issued, on a resumed session too | under load the cluster passes the position before the shard resumes. Its own vote timeouts pass it too, so a restart would lift the quarantine |
| the shard compares the key and payload of a part that it holds | says nothing of a part that it no longer holds. If the lost history aborted a part and the new one commits it, the shard acknowledges a commit that it never made. The cluster also never hears why the shard stopped |
| the shard hands back an epoch and an index | both histories can open the same epoch, and the table of epochs is bounded |
| a hash chain over deliveries | exact, but a digest for every unfinished part, and a prepare turns into a skip after it is issued |
| **the shard hands back its highest delivery's number, and the time at which that was issued** | chosen |

The state already has that time for every unfinished part, so nothing more is stored. It is compared only for equality, so no clock need be right. If the highest delivery matches, the entry that issued it is in this log, and so is everything before it.
A number at or below the reported position needs no check: it was reported in this history, by a shard that was checked when it attached. Every way of going back breaks the stream, so the check always comes before new work.

The first two options are built as well. The first is all that protects a shard on an old SDK, and it is made to last: the state remembers what it had issued when the quarantine began. The second covers two histories that issue a number in the same millisecond,
and a reservation that PostgreSQL saved before any checkpoint.

Stopping the whole cluster on a shard's word would let one token halt it, so only that shard is quarantined. A shard that joined after the point to which the cluster went back is refused too, but has no row, so only its own log says so.

## A copy that was left

The shard saves the latest claim that was granted to it, and each report carries the saved one. The state keeps that of the last report which raised the position, and refuses a new session with an earlier one.
A disk that lacks reported work has an earlier claim, or the same claim and a lower position. A sound disk has saved every claim that it reported under.

- **The first design kept only the session, and was wrong.** An adapter whose URL lists two servers keeps its session through a failover and a failback. The claim's serial tells those apart.
- **The report must carry it.** Had the state recorded its own latest grant, a shard that reported and crashed before it heard of that grant would be quarantined for nothing.
- **We guessed that a sequential ledger needs this only if its `prepare` is not deterministic. That was wrong too.** One copy runs a prepare that the other is later told to skip, and its reservation changes the next vote. So the Rust and Go ledgers keep receipts as well.

As a second line, a shard stops when the floor passes a delivery that it has not done, or a commit finds no yes. Both are expected after an accepted loss, even after a restart without the option, so the cluster says how far its write-off reaches.

## What shows it

The simulator's whole world cannot go back, since that breaks every promise that its referee checks. Seeds from 9,000,000,000 on run the real state and ledgers alone. Planted bugs stand for the code before: no check of a resumed session,
no check of the time, and no check of the claim. The last was missed in 1,000 seeds while the simulated shard's votes were deterministic, so it now also refuses by chance.

**Fresh seeds then found a hole,** once in about 7,400; it is planted too. A slow shard sent a claim, and only then took deliveries that the lost history had left in its queue, so the claim vouched for less than the disk held. A shard now takes no work while its latest claim
is unanswered. The grant brings that work again, so it costs no round trip, as claiming once more would have.

## Shards that send no receipts

At first these were unprotected once the cluster had passed their position, which takes milliseconds under load. Asking for an inventory would show their keys, but an old PostgreSQL adapter refuses its waiting parts when asked, at every failover.
We took that for the end of it, wrongly: the state can know which numbers were never *sent*, if it makes them so. Going back always opens an epoch. So when an epoch first has work for such a shard, the state notes the last number,
and challenges the shard, which old libraries understand. No sound disk can be beyond that number at the next claim. It costs those shards one more round of the log after each election, and the others nothing.

*Left.* An old library still takes what is in its queue after it has claimed. If it had saved none of the lost history by then, nothing that it sends differs from a sound shard's. [Cluster version 6 closes that.](../bugs/an-outdated-shard-claimed-before-its-queue-was-empty.md)
A cluster that goes back while a shard also moves to a copy from the abandoned history, with exactly the reported position, is not noticed by receipts.
