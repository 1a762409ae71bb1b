# Security

The aims: nobody acts as another, anything can be withdrawn while the cluster runs, and a failover is no slower. [docs/operating/security.md](../../docs/operating/security.md) has the result.

## Decisions

**Certificates for replicas, tokens for the rest.** With client certificates, every credential is one slip away from passing as a replica's, and curl, browsers and
Prometheus are harder to set up. A token is checked once for a stream. After that, an item costs a look at the role, and a claim a comparison of names.

**One name in every certificate.** Participants learn addresses from the cluster, which no certificate made earlier could list. So they check `replica.gavel.internal`, under a CA
that signs nothing else. Replicas check a second name, a digest of the replica's own: host names ignore case, and `a` and `A` are different replicas.

**Two signing keys.** With one, shutting out a stolen replica would have voided every token too.

**A table, before the router.** A check inside each handler fails open when somebody forgets it. The table also applies without security, so a call that lacks a line fails its author's first test.

**Whose attempt it is, is judged when the entry is applied.** Attempts' tokens can be guessed, and a front may lag. The worker's name rides in a command of its own, `BeginFor`, beside the
body. Inside the body it would have changed the fingerprint, and a retry under a renewed token would have been `key_reused`.

**A refused token is final when most endpoints say so.** "All of them", the rule for other refusals, retries for ever while one replica is down. "Any" lets one replica with a stale key file stop a fleet.

**Strangers are ousted, not refused.** A cap that refuses newcomers is one that an attacker can fill. This meant taking connections with hyper ourselves, as tonic's server cannot close one on demand.

## What a handshake costs

In memory, the median of 2,000:

| | replica, µs | client, µs | bytes up, down |
| --- | --: | --: | --- |
| X25519, which the Rust and Go SDKs offer | 74 | 191 | 313, 862 |
| resumed | 61 | 59 | 504, 418 |
| X25519 with ML-KEM, which replicas use among themselves | 94 | 230 | 1,497, 1,951 |
| checking a token that has not been seen | 40 | | |

Resumption is off. It would save a replica 13 µs, only if all replicas shared a ticket key, since a failover goes to *another* one; and a ticket would outlive a retired CA.
The hybrid exchange needs a second packet each way. A process's first handshake took 30 ms.

6,000 streams opened at once to one replica, with both ends on the same eight cores, three times each:

| | all welcomed, s | replica's CPU, µs each | replica's memory, KiB each |
| --- | --- | --- | --- |
| plain | 0.40, 0.42, 0.42 | 130, 127, 118 | 74 |
| TLS, one token | 0.82, 0.86, 0.88 | 268, 267, 282 | 82 |
| TLS, a token each | 0.92, 0.95, 1.18 | 327, 325, 435 | 82 |

So 5,000 reconnections cost the survivors about one core-second more between them, none of it on a thread that consensus uses.

## Under load

**These do not settle what TLS costs at the peak.** The machine was running builds at a load of about 100 throughout. Shards did not sync. Times are in ms, and each secured connection had its own token.

| `tallowbrook-peak`, to decided: p50, p99 | plain | TLS |
| --- | --- | --- |
| full size | 5,876, 21,773; it overloaded, and 363 jobs were rerun | 90, 3,776 |
| at 0.3 | 7.3, 62 | 62, 156 |
| at 0.15, on eight cores of its own | 7.9, 52 | 27, 80 |
| the same for 6 s, on a disk in memory: plain, TLS, TLS, plain | 13.3, 77 and 5.1, 20 | 7.1, 41 and 5.8, 19 |

The middle rows looked like a fault in TLS, and the last was run to find it. There, two plain runs differ by more than either does from TLS.

| `tallowbrook-failover` at 0.15, in two parts: `p99_next_5s` | kill | pause | isolate | split | deafen |
| --- | --: | --: | --: | --: | --: |
| plain | 67 | 259 | 194 | 238 | 200 |
| TLS | 32 | 228 | 354 | 258 | 227 |

No other run in these tables broke a promise.

## What went wrong

- **A worker could keep a dead one's lease going,** by claiming to resume its session under its own name. The front counted that as a sign of life before the log had judged it. Harmless until names meant something.
- **A renewed link must outlive its successor's greeting.** Followers take a closed link for a dead leader. Without the wait, the test that replaces the CA sees an election.
- **curl lost a 401** over HTTP/2 when it came before the body had been sent. A refused body is now read and thrown away first.
- The first choice was `ring`, whose provider rustls has deprecated. aws-lc also builds with a C compiler alone.
- The first test of the peer port replayed only the first 64 bytes of a greeting, which any replica would have refused.

## An attack by somebody who did not write it

Nothing let one role act as another. What gave way was memory, timing, and the replica without security. The figures are from debug builds on a busy machine.

| what was tried | what it did | now |
| --- | --- | --- |
| 100 unfinished health checks of 4 MB, with no token | took 458 MiB, on one connection, which could have held ten times as many | they may be 256 bytes: 16 MiB |
| a web page's `POST` to an unsecured replica | cancelled a job. Tonic takes HTTP/1 and any content type, so every call, `RemoveReplica` too, needed no preflight | `Origin` is checked |
| a page whose name resolves to loopback | was answered | `Host` is checked |
| open calls with no token, and a long path that HPACK sends once | took 752 MiB for 40,000, with room for 1,024 on each of 8,192 connections | strangers share 4,096: 112 MiB |
| a token that had just been revoked | worked for up to 50 ms, which a replica that was catching up offered again | the core's thread publishes revocations before its replies |
| a backup under a revoked token, on a connection that a viewer's kept open | ran to its end | it is broken off |
| a frame on a stream, a byte at a time | was waited for without end | 10 s |
| 1,000 listings and scrapes at once | started 320 threads | at most 16 |
| 100,000 probes | cost the core's thread 0.28 s in 4 s | they share a glance: 0.09 s in 11 s, its idling included |
| a link planted at `BACKUP.partial` | received the backup | the file is always a new one |
| `sslrootcert` without `sslmode` | fell back to plain text, as `psql` does | it requires TLS |

The first answer to strangers' calls was 64 for each connection. Measured, 500 connections then held 558 MiB, so 8,192 would have held 9 GiB. A limit for each
is no limit while there can be thousands.

**Left at the time:** a viewer's single frame of two million empty items took 832 MiB. See [below](#small-requests-that-took-much-memory).

**What held.** Twenty odd methods and paths, as text and as gRPC, are now a test. A replica that restarted with no majority still refused a revoked token. By reading alone: the
peer port, the three SDKs' TLS settings, the console's handling of text, and every way in which a report reaches the state.

## Small requests that took much memory

An empty entry in a list is two bytes on the wire, and up to 200 in memory, and prost decoded a whole frame before anything was counted. These are the growth of a replica's peak
resident memory, in MiB, in debug builds.

| what was sent | before | after |
| --- | --: | --: |
| one frame of two million empty items | 724 | 12 |
| 100 of those at once | 4,729 | 52 |
| 100 streams that read nothing, each with 1,000 transactions of 64 empty jobs: 14 MB in all | 786 | 50 |
| a unary call with two million empty jobs, and 300 with 10,000, all left open | 1,459 | 36 |
| one stream that asks for a key for 10 s, and reads nothing | 1,484, and growing | 177, and it is closed |
| JSON with 590,000 parts | 140 | 20 |
| JSON with a 4 MB string in place of a list, and the size of the answer, which quoted it | 138; 28 MB | 104; 803 bytes |
| JSON with a payload of two million zeros; 100 of those at once | 85; 643 | 90; 617 |
| 100 streams, each with one frame of 4 MB | 450 | 448 |

Now a request's lists are counted first, by walking its bytes as the protocol's descriptors direct, so a list that is added later is covered too. A request too short to exceed the limit is not walked.
A frame stays as bytes, and 256 items at a time are decoded once they have their share of the core's allowance.

| considered | why not |
| --- | --- |
| one limit for a whole frame | An SDK may put 50,000 small jobs in a frame, so it would have to allow about 10 MiB, which every stream could then hold. And one user's bad transaction would end a stream that others share. |
| one limit for items and unary calls alike | Tonic holds a decoded unary request until its sender finishes, which may take 10 s. So those get 256 entries, and items 2,048. |
| making large frames wait for a shared allowance | Streams on a connection share its window, so those that wait would starve those whose turn it is. |
| not reading from a stream whose replies are unread | Votes and heartbeats come on the same stream, so a slow way back would cost leases. |

**The wrong guess** was that decoding was the only multiplier. Measuring the fix showed that seven bytes of request still became about 400 of unread reply, in a queue that counted batches.
Small replies now have an allowance, as large ones did. Each stream has some of its own, so that one that reads is not closed because of one that does not.

**The cost,** in a release build, in nanoseconds to decode a transaction with two parts (the best of 60 rounds). The frame's size no longer has to be worked out afterwards.

| frame | before | after |
| --- | --: | --: |
| 1 item, with payloads of 128 bytes | 397 | 432 |
| 20 | 452 | 389 |
| 1,000 | 428 | 390 |
| 1 item, with payloads of 8 KiB, which is walked | 399 | 736 |

At a tenth of the peak on a shared machine, no difference could be told from the noise. In the last four pairs of runs, the five replicas used 58, 58, 59 and 59 s of processor after, and 33, 54, 59 and 61 s before;
the 33 was a run that was starved, with five times the latency. The full peak has not been run again.

**Left as it is.** The last two rows of the first table. A JSON payload is put in order before its size is known, but on six threads at most, and nothing of that is kept. What calls hold of
their own bytes is bounded only by their number. The cure for that is an allowance for each token.
