# Silent connections stopped a standby

**Found by** a tester. About 1,020 connections to a standby's `--http` port, with no token and no request, used up its files, and it copied nothing while they stayed.

**Cause.** The port was served with no limit on connections and no timeout. The adapters, the relay and the stock shard shared the function.

**Fix.** The port keeps 128 connections, and one more ends the oldest, so that a probe always gets in. A connection has 10 s for each request's head. It costs HTTP/2 on those ports, which no guide used.

**Test.** `silent_connections_make_way_for_a_probe`, in `crates/cli/src/nodes/http.rs`.
