# A gateway reaches no replica if the route depends on its source address

Found by a model testing the fixes to gateways and clients.

**How it shows.** On a machine where an `ip rule` gives the `--listen` address its own routes, as is common for a second interface, a gateway does not use them. If the main table has no route to the replicas, it logs `Network is unreachable` and never serves.

**Promise.** A gateway's links come from its `--listen` address if that is on the interface that leads to the replica, as the note on the change says.

**Cause.** The route is looked up from an unbound socket, and a failure gives up the listening address (`crates/server/src/gateway/dialer/source.rs:18`).

**Control.** With the route in the main table it serves. The build before 0505bbc9 serves either way.

**Fix.** The gateway asks the kernel which interface leads to the replica from its listening address, and binds that address if the answer differs from the usual one. Binding only when the unbound look-up fails would miss the commoner machine, whose main table has a default route. A bound socket does not show its interface, so this takes netlink.

**Cost.** Two more look-ups for each dial. Only IPv4 was run.

**Test.** `gateway_ignores_routes_by_source`.
