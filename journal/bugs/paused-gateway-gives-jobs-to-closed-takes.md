# After a pause, a gateway can give jobs to takes whose connections have closed

Found by a model testing HTTP workers.

**How it shows.** 2,000 takes wait at a standalone gateway. It is paused, the callers close their connections, and 0.3 s later 2,000 at-most-once jobs are saved. After it wakes, from 139 to 1,781 of them are `lost`, in three tries of four. It also showed with 500 takes and a pause of 0.1 s. It did not with 20 takes, or at a replica's own gateway. The replicas' files were in memory, so commits were quick.

**Promise.** [HTTP workers](../../docs/guides/http-workers.md#leases): an attempt starts only once the gateway has seen, after the offer, that the connection is still there. An offer to a caller that has gone costs the job nothing.

**Cause.** By reading: the gateway vouches for any call whose stream it still has (`crates/gateway/src/relay.rs:172`), and does not ask the socket. A stream ends only once `HangUps::run` and then the connection's own task have run (`crates/server/src/api/acceptor.rs:291`). After a pause nothing puts those before the link's frames, so the claim can commit and be answered first. A call that has had its answer is not released.

**Control.** With no pause, no job is lost.

**Fix.** Before it vouches for a take's caller, and again before it passes the answer on, the gateway asks the kernel whether that connection has closed. That costs a system call each time. A caller over HTTP/2 that resets its stream and keeps its connection is still noticed only when that is read.

**Tests.** `regressions/run paused_gateway_gives_jobs_to_closed_takes`, and `a_take_is_released_if_its_caller_has_gone_although_its_stream_is_still_open`.
