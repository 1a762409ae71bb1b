# Every change before the first release

This was the changelog at 1ceb87d, which was released as 0.1.0. The last section is of an earlier build that had the same number.

## Since that earlier build

At the peak, with failovers, the fixes below take [1% more processor time](../runs/cost-of-the-fixes.md). The median latency was 46% longer in the last comparison, whose runs varied widely, and 3% and 11% in the two before.

### Incompatible

- **The disk format is 4,** because stored fingerprints and the digests of keys changed, and cannot be converted. A data directory or a backup in format 2 or 3 is refused, and left as it is.
  The protocol between replicas is now version 9, so old and new replicas refuse each other. There is no upgrade in place: let the old cluster finish its work, and found a new one.
- **Founding a cluster of one with a given ID needs `gavel cluster init --alone`.** A newcomer that was formatted by mistake used to serve as a second cluster.
- **A replica is added only if it is running.** `AddReplica` is refused as `recovering` until the newcomer answers, and `gavel cluster add` and `replace` wait for that, up to `--timeout`.
  One that never came used to hold up the start after a power cut.
- **Old disks are caught in more cases, at some cost in waiting.** Replicas remember each other's *generations*, in a new file and in their heartbeats, so a directory that was left in a move no longer votes. After a reboot with no leader, a replica also waits
  for any in `--peers` that its log has never heard of. A restored cluster's first start needs every replica.
  A disk from when the group was of one stops, and must be emptied, if it may have served by itself since the group grew.
- In a group of one or two, a damaged replica stops, and sets nothing aside, whatever `--peers` lists.
- **The client protocol is 2.** Upgrade the SDKs with the cluster. `Unavailable`, `GoAway` and `Addresses` replace `Leave`, and the fields for patience, pacing and balance are gone. See [docs/reference/protocol/README.md](../../docs/reference/protocol/stream.md).
- A gateway that cannot serve has a crowd [share its search](../../docs/reference/protocol/gateway-search.md) for another (`Hello.shares_search`, `Unavailable.search_spacing_ms`, `Moved`), and tells newcomers the addresses that it knows (`Unavailable.addresses`).
  Streams report the addresses that greet them (`Reached`), and each tries for itself those that nobody has reported (`Unavailable.watched`). One token's reports count only for its own streams.
  The SDKs keep one late attempt open, and overlap none at an address to which their process has 16. With over ten addresses, their head starts are shorter.
- After an outage, for as long again and up to 10 s, the SDKs give their gateway 1.9 s to answer, where they gave it 0.25 s.
- A gateway that is cut off from the replicas no longer says that it is congested.
- A replica that its peers found slow says so for 30 s (`LinkStatus.was_found_slow`), and gateways do not move to it for balance meanwhile.
- A gateway [shows the progress of a large frame](../../docs/reference/protocol/stream.md#large-frames) (`Replies.is_mid_frame`), and sends such frames in pieces to a connection that has met silence (`Hello.wants_pieces`, `Replies.piece`).
- A shard or worker whose stream has been silent for 1.9 s dials that gateway again too.
- The SDKs' option `patience` is now `keepalive_timeout` (`KeepaliveTimeout` in Go).
- Dispatches are paged, and a worker that claims again is sent only those that it lacks (`OpenWorker.received`). `SessionOpened` names the claim that it grants (`serial`).
- Replicas need no capability to ignore dials, so you can take back any that you granted for that. With more than about 1,000 connections, run gateways.
- Over HTTP, a `result` of `null` in `completes` is that JSON value, as it is over gRPC; leave it out for an empty result. An at-most-once job's `backoff_ms` must match on a retry, like any other job's.
- [New bounds](../../docs/reference/bounds.md) on waiting calls, unread answers, links and participants. Beyond 75,000 waiting calls at a replica, the oldest ends early. A gateway takes 32,768 shards and workers, where it took 131,072. At most four gateways may share a name.
- A read over 512 bytes is `too_large`, at the gateway. A process holds about 60,000 unary calls, or 30,000 streams, beyond one for each connection; then the token that holds most loses connections.
- Shards' and workers' messages take turns when they outrun the link or the log, and a replica no longer stops serving over them. Whoever has far too many waiting loses its stream. A gateway from before this stops that participant instead, so upgrade gateways with the cluster.
- After a restore, shards can list parts only until those take three times `--backlog-mib`, or 1.5 GiB. One token may take two thirds of what the others have left. A shard beyond that stops with `overloaded`. What they list no longer gets new transactions refused.
- An overloaded gateway's reads and writes take turns, as do the reads of each token, so an overload of one no longer sheds the others.
- A token that asks for over 32 MiB of finished records at once, in reads or in writes, has the rest refused as `overloaded`. In a list of workers, very long lists of queues end with `(N more)`.
- A gateway tells a new home which workers have gone (`Departure`, on the link).
- In a secured cluster, a connection beyond `--max-connections` is refused as `overloaded` once it has shown its token, and an admin's is let in. TLS handshakes have threads of their own.

### Added

- **`--lasting-witness`** keeps the witness on a second device, so that a majority [resumes by itself after a reboot](../../docs/operating/witness.md). It costs a sync for each write.
- **[Gateways](../../docs/operating/gateways.md).** `gavel gateway` holds connections, stores nothing, and relays their work to one replica, which it changes when that fails or is slow. A replica's failure, or an outage of them all,
  closes none of its connections. Each replica embeds one, so a small cluster needs no more processes.
- Gateways have [their own certificates and role](../../docs/operating/runbooks/stolen-gateway.md), a systemd unit, metrics, alerts and a runbook, and appear in the status and the console. `gavel dev --gateways N` starts some.
- The error code `conflict`, for a job's key or an attempt that an undecided transaction holds. That used to be `overloaded`.
- `retry_after_ms` in errors: the least time to wait before trying again. The SDKs obey it.
- `resent`, beside `duplicate`, when the original may have been a gateway's earlier copy of the same request.
- `ping_after_ms`, by which a gateway with many streams [slows its clients' and workers' pings](../../docs/reference/protocol/stream.md#pings), to 1 s apart at most. They then take longer to notice that it is silent.
- [Congestion control](../../docs/reference/protocol/stream.md#congestion): a gateway whose network is full spaces out its streams' frames, both ways.
- The settings `--max-connections` and `--window-mib`.

### Changed

- Damage to the log is told from a torn write, and makes the disk stale. What is cut is kept in `damaged/`. Each sync writes one more page, and a write is acknowledged one sync later.
  A failover that needs a disk which turns to 600 ms a sync just then takes 3.0 s, or 4.8 s with a second election, where it took 2.4 s.
- A disk whose syncs take over 250 ms skips that wait. If its machine stops meanwhile, `--trust-disk` is not followed, and `trust-disk` wants `--accept-data-loss`.
- A replica whose disk has hung for 3 s counts as down, and a leader that commits nothing for 2.5 s steps down. A change of the group waits until the new majority has stored the last entry. Slow disks make writes and elections slow, and no longer stop them. While most are slow, an error can come later by two syncs, or by three in an election.
- A leader that has become slow, is starved, or is slow from its election hands over within seconds. A follower that the leader cannot hear stops serving. A large job on a thin link between replicas costs no election. A removed replica is told so at any address.
- A candidate asks for votes while it saves its own, so one whose disk hangs holds up no election. On slow disks a commit waits for two syncs, where it waited for three.
- A slow leader's successor that is slow too hands over after 3 s, if the first is still slow or has died. A newcomer gets its vote only after one more heartbeat, for which writes wait, so one that has just died gets none.
- `--failure-timeout` is 80 ms by default, where it was 200, and grows while heartbeats come late. A slow replica sends its own streams away.
- New work is refused when it has been arriving faster than it can be saved for half a second.
- Each process has one budget for retries after `overloaded`, and no call goes round it. It used to belong to a connection, and let any call through after a wait.
- A retry is [the same request](../../docs/reference/keys.md#the-same-request) even if its traces, `delay_ms`, `vote_timeout_ms` or the formatting of its JSON differ.
- Gateways, like replicas, [raise their threads' priority](../../docs/operating/sizing.md) if they are allowed to.
- `gavel-lab run` gives a late fault its full length, keeps the logs of an earlier run that failed, and reports the gaps between commits at the replicas.

### Fixed

- A second restore under a slow clock could get too low an epoch for the shards. The first epoch now follows the new replicas' clocks too, and `--trust-disk` does not let a restored replica open it without them. Restoring a backup again with the same `--epoch-above` no longer repeats its epochs and tokens.
- Healthy workers lost their leases while their replicas could not reach the leader. A lease now waits for such a replica, up to three leases in all.
- Replicas that were cut off from a living leader were slow to replace it. They now ask for pre-votes ten times a second meanwhile.
- A dead worker kept its jobs while elections came more often than its lease. Leaders now note in the log whom they miss, and such a worker gets no fresh lease after two leases of service, or three while a follower may be keeping its heartbeats from the leader.
- With a `--worker-lease` under 4 s, healthy workers lost their jobs when their gateway failed. For about 4 s after the failure of any gateway or replica, such a lease now lasts 4 s, for dead workers too.
- A follower that was restarted behind a slow link passed for a distant one, and kept its streams. The others now remember its distance.
- In an outage, an error could take over 2 s if a gateway's link fell silent just before the replica refused the call.
- An SDK that sent an unanswered key again after a restore from a backup ran it again, unless it carried its time. It now gets `key_expired`: calls carry [their lineage](../../docs/reference/protocol/calls.md#lineage) (`Welcome.lineage`, `Request.lineage`).
  A gateway sends no call that is in doubt on to another lineage, nor does the command line (`Status.lineage`). A standalone gateway remembers the latest keys of its callers over HTTP and unary gRPC, which then get `key_expired` too.
- Expired keys were never removed from a store of more than 256 MiB, so every disk filled in the end, and before that no replica could be rebuilt. The store now levels off.
- Damage to a table of keys that a compaction met stopped the replica at every start. It is now rebuilt.
- A replica that was too far behind for the log waited for a scan of every key. Only the tables that were written since it left are now read.
- `--trust-disk` was overruled after a very short run, if the clock was then set back. Each write to the log has six more bytes.
- If slow disks hung, errors could take over 2 s. Requests are now refused once a majority's sync has taken 1.45 s, and a quarter longer than its last few.
- A large payload on a leader's thin link stopped all writes for as long as it took. Followers now give that leader up after 3.5 s if samples, which are two new messages between replicas, show that their own links are better. While such a payload's copies travel, a leader's silence is noticed only after 1.1 s.
- A sound disk that was taken for a directory that had been left could lose acknowledged work, if others were then rolled back. It now answers a roll call for its whole log, and counts if none is better and a majority counts without it. Each write to the log has one more byte.
- A replica that hardly ran could hold back its workers' heartbeats, so that short leases ran out.
- A witness that a later run had done without could still vouch for a disk.
- Listing failed jobs in a loop could make a replica rewrite all its keys, and refuse writes meanwhile.
- A replica that fetches a snapshot slowly is cut off when 512 MiB of new keys wait for it. That could take 12 GiB of the sender's memory.
- One follower with a hung disk could fill the disk of each leader in turn, and they could not start again. The log now grows to twice `--log-mib` for a follower, where it was four times, and never takes more room than it leaves free. It is also trimmed at a start.
- Damage to old log that the snapshot covers made a leader discard all its data. It now drops only that log.
- Two backups to one file could replace the last good one with a broken one, and report success. The second is now refused. An empty `FILE.lock` stays beside the file.
- `gavel cluster backup` waited for ever for a replica that had stopped. `--timeout` now limits the whole of it, and without that it gives up after 40 s of silence.
- A retry that differed only in a job's `traceparent` got `key_reused`, whose message advised a new key, which ran the work twice. The message now says that the first request may have taken effect.
- One log entry could stop every replica, even across restarts, as when very many timers fell due together. The work of each entry is now bounded.
  Taking a snapshot of a million rows now holds the core for about 8 ms.
- Jobs' errors and unfinished inventories took memory that `--backlog-mib` did not count. They now count, and waiting jobs' errors are shortened to 128 bytes once they take an eighth of it.
- A gateway that lost only its large packets held calls for good. They now get `outcome_unknown`, and it sends its streams away. A call that has reached no replica in 0.75 s is no longer sent again by the gateway.
- A command such as `gavel job retry` waited out its `--timeout` if its replica stalled. It is now sent to the next leader too, and a refusal after that is `outcome_unknown`, and a duplicate `resent`.
- A gateway could forget the replicas' addresses, keep returning to a slow follower, or never welcome a stream. It now stays away from a replica for 30 s once it has left it for slowness, or in a group of four or more seen it far later than the others, so homes even out more slowly.
- A crowd could collapse gateways that were short of packets. While a gateway is congested, a dead worker's jobs now wait four leases, and a new connection may go unanswered. Hosts that mostly make other connections than streams, as for HTTP, commands or links, are spared that.
  A congested gateway with 100 connections or more takes 20 ms longer over a greeting, and tells its clients of an outage over 0.5 s, and of its end over up to 3 s. A leader whose own gateway is congested, as most replicas' are, does not hand over for being slow.
- Gateways that were short of packets, and kept losing their homes, could cost healthy workers their jobs. A congested gateway now keeps a silent link for up to 3 s before it dials again. One whose queue stays long ignores dials from any host, and closes HTTP/1 connections after their answers.
- A leader whose own gateway is congested by 100 streams or more makes an entry every 40 ms. Such replicas space frames out further while another catches up, and acknowledge each other's packets less often.
- Slow handshakes no longer shut a congested gateway's door, nor does one token displace the hosts that it spares. Two slow replicas both send their streams away, 3 s later than one does.
- The only gateway, as it stops, waits 0.5 s for its last calls and not 2 s, if it still has streams.
- A follower whose link has become slow keeps sending its own gateway's streams away, until the link recovers or the follower is restarted.
- A cancellation that came just before its job could be answered as a success, though the job ran. It now gets `not_found`, and cannot end a job that is submitted afterwards. The SDKs, and gateways for HTTP and unary gRPC, now read the job first, which costs a cancellation one more round trip.
  Through an SDK, a token that may read but not cancel now gets `forbidden` only for a job that is still open.
- The SDKs' search for another gateway could outlast a worker's lease, and the 5 s. [Attempts now overlap](../../docs/reference/protocol/gateway-search.md), and every address is tried every 1.5 s by a participant, and every 3 s by a caller that is waiting,
  whatever a gateway asks. A provisional notice holds the search for 0.75 s at most. So an outage brings more connection attempts than it did.
- A call on a silent stream could wait 3 s for its error, and now has it in 1.9 s. In Go and Python a ping no longer waits for a congested gateway's spacing.
- A shard or worker with no other gateway keeps a silent stream for 30 s, where it was 2 s. A Go worker whose handlers kept it from reading used to close its stream, and lose its lease.
- A large payload on a thin link was taken for silence, and sent again for ever. The SDKs' timeout now backs off, so such a connection can take up to 96 s to give a stream up.
- A gateway ended a stream whose frame took over 10 s to arrive, so a link under 0.85 Mbit/s could never carry 1 MiB. The 10 s are now for each 128 KiB.
- A Python worker lost its lease if a job took longer than that to download. Its gRPC now uses frames of 16 KiB and a fixed window.
- The Rust SDK sent what was queued on a stream that it had left, and Go took a call's answer from any stream that it still read.
- A gateway could go on voting as a shard whose token had been revoked. An id on a link now belongs to one token, once.
- A paused gateway made its home refuse everybody's large answers. One link may now leave 128 MiB of them unread, where it was 256.
- Connections to the holder of a stolen certificate outlived `gavel certs retire ca`. The SDKs, and gateways' links, now look at `ca.pem` every second, and connect again when a CA has left it.
- A shard that started on an old disk answered reads from it until the cluster refused it. `Ledger::get` and `scan`, Go's `Server.Get` and `Scan`, and the stock shard's `GET /stock/ITEM` now fail until a session has opened.
  So a shard that starts during an outage answers no reads until that ends. `Ledger::inspect` reads a disk regardless.
- A healthy worker could lose its jobs if replicas had different values of `--worker-lease`. The leader's settings now go through the log, and a session keeps the lease that it was told.
- The PostgreSQL shard could lose `applied` work after `synchronous_commit` was reloaded to off, or its wait for a standby was cancelled. It now waits again, and waits for a synchronous standby even if that setting is `local` or `remote_write`.
- That shard called a function that had been replaced with the old one's types. A procedure with a function's name now counts as an overload.
- Stuck confirms, or a slow deferred trigger, could stop all of its work. Retries now share an eighth of the connections, and such triggers have a statement timeout.
- `gavel worker` dropped output that was still in a filter such as `tee`, and left running a program that had its own process group, as under `timeout`.
  A program's soft limit on file locks, which Linux ignores, now marks its attempt.
  Each attempt now has a [supervisor](../../docs/guides/programs.md), which needs `CONFIG_PROC_CHILDREN` in Linux. A job whose output never ends fails.
  3,000 jobs of `true` took 8.6 to 9.0 s in a debug build, against 6.5 to 8.7 s for the release build before.
- `gavel worker` failed jobs unrun when it was short of open files, and lost its lease while it started many programs. It no longer starts if its hard limit is too low for `--slots`.
- The example and the guide's SQL accepted a negative quantity, and could then oversell.
- The Python worker stopped running jobs after hung handlers or once the main thread had ended, and shut down when a forked child was signalled. A process no longer waits for cancelled handlers to exit, and a forked child that leaves its handler exits.
- Python handlers that kept the interpreter's lock cost their worker its lease. On Linux, a worker now starts a child process that holds its session.
  So it takes 80 MB where it took 43, and 20,000 empty jobs took 3.2 s where they took 2.6 s. One that hangs with the lock held keeps its jobs for a minute longer.
- Python's `transact` could deadlock on a generator, and gRPC could abort forked children. Importing the SDK now sets `GRPC_ENABLE_FORK_SUPPORT=0` by default.
- A leader with a slow wall clock could have a key forgotten before its retention period was over.
- One replica's wrong clock could refuse every new timed key for a month, keep keys for years, or spoil a backup. Entries now carry the median of the replicas' clocks, and a lone replica's first clock can be put right.
- After a restore, a wrong clock could run a timed key or a delayed job again. A new key more than 10 s ahead of the cluster's time now gets `conflict`, `restore` takes at least 12 s, and **every open job becomes `lost`, even one with a long delay,** unless `--rerun-jobs` is given. `restore` has `--trust-clock` and `--epoch-above`.
- Slow commits or recurring elections kept every lease and timeout from ending. Timeouts now stand still during an election or an outage, where each used to get its whole time again. A vote timeout still starts afresh, once, and an attempt that is nearly over gets 2 s, once.
- Results that waited for transactions could take memory far past `--backlog-mib`. When that is full, such a result now stays with its worker, which loses its stream and reports again if the transaction aborts.
- A second restore under a slow clock could reuse fencing tokens. They now follow the new replicas' clocks too, and jobs kept by `--rerun-jobs` wait until every replica has joined.
- Unserved queues or dead shards could get all work refused, a full queue might never drain, and votes' details could pass `--backlog-mib`. The leader's `--backlog-mib` and `--shard-backlog` are now enforced as the log is applied. A quarter of the backlog is kept for what is not stuck, and 4 KiB is set aside for each vote until its transaction is decided.
  By calculation, the default backlog now holds about 43,000 undecided transactions of two small parts, where it held 440,000.
- With very many queues, each read of `/metrics` cost an election. At most 32,768 queues may have jobs, and as many again if they have workers.
- A transaction could commit on the vote of a shard that was known to have lost its disk. It now stays undecided while that shard is quarantined. It commits if the shard returns on its own disk, and is aborted as `refused` if the loss is accepted, or as `timed_out` at its vote timeout.
- A `lost` job whose key carried its time was deleted after the retention period. It is now kept for good.
- Workers' claims could exhaust every replica's memory, again at each restart, and shards' names were unbounded. A cluster now has at most 65,536 workers, 131,072 queues in their different lists, and 16,384 shards. A claim beyond that gets `overloaded`.
- Two UUIDv7s or ULIDs of one millisecond could be searched out to share a digest, and the second was answered as if it were the first. Digests are now 24 bytes, so each finished key takes 8 more on disk, and tokens for pages of `job list` are longer.
- Once 16,384 shards had had work, a new name was refused for good. One that has been away for 30 days, and that no open transaction names, now makes way. A shard that has been silent for a day is asked to claim again.
  A new name that shares a hash with a forgotten one needs `--accept-data-loss` once.
- Transactions that named a dead shard kept taking locks on the others. They now get `shard_unavailable`, from 5 s after that shard's first vote timeout until it is heard again. The PostgreSQL shard sends an empty report if an abort has to wait for a function.
- Replicas whose clocks stayed fast came to refuse new timed keys. The horizon now gains on time only as far as a client's clock agrees.
- One slow clock in a restored group of two could run a timed key again. Until it has accepted one, a restored cluster now goes by the later of two clocks.
- A backup to a disk that hung outlasted its `--timeout`.
- A process that had left its program's group outlived a worker and a supervisor that were killed together. It is now found by `GAVEL_SUPERVISOR` in its environment, which costs one more shell for each attempt.

## The earlier build

The first release. [docs/guarantees.md](../../docs/guarantees.md) states what it promises, and [docs/performance.md](../runs/performance-before-gateways.md) how fast it is and which goals it misses.

- **Transactions** over 1 to 64 shards, which can enqueue jobs and complete one atomically with their commit.
- **Jobs** with queues, priorities, delays, timeouts, retries, cancellation and at-most-once delivery.
- **Idempotency keys** that are remembered for good, or refused once they are too old to check.
- **Replication** over 1 to 7 replicas, with epochs that every shard and worker enforces. A replica on an old or empty disk counts for nothing until it has caught up.
- **Shards:** a stock counter, and PostgreSQL with prepared transactions or reservations.
- **SDKs** for Rust, Python and Go, over a documented gRPC protocol, and an HTTP API. They learn the replicas' addresses, and carry a W3C `traceparent`.
- **Security:** TLS, mutual between replicas, and tokens with roles. Both can be renewed and revoked while serving.
- **Operations:** adding, removing and replacing replicas under load; online backup, and a restore that lists what it cannot know; Prometheus metrics, alerts and a
  dashboard; a console; a settings file, a systemd unit, and [runbooks](../../docs/operating/runbooks/README.md).
- **Testing tools:** `gavel-lab`, which loads and breaks a real cluster and checks every key; a deterministic simulator; and an independent check of the promises.

It runs on Linux only. The formats on disk and between replicas may change before 1.0.
