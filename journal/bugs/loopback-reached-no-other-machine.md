# A node that listened on loopback reached no other machine

Models testing consensus and the operator's tools found it twice: a gateway on its default address answered `no_quorum`, and replicas that were installed by name never met on a stock Debian. Both logged "Invalid argument".

**Cause.** Connections were made from the listening address. Debian also resolves a machine's own name to 127.0.1.1, so replicas listened there.

**Fix.** A gateway binds its listening address only if that is on the interface by which the replica is routed, which also mends one that listens on a second network. Never binding would be simpler, but a firewall could then not tell the nodes of one machine apart, and trying both in turn would slip past one.
A replica never dials another machine from loopback, and listens on every address if its name is loopback here and its peers' names are not. That is in the server and not in `deploy/install`, so it holds however a replica is set up. Listening so still needs `--certs` or `--insecure`.

**Tests.** `regressions/run gateway_on_its_default_address_reaches_no_replica replicas_meet_although_their_names_are_loopback`.
