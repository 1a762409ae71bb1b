# A live gateway moved to a drill

**Found by** a model testing membership and gateways' links.

**How it showed.** A replica was replaced, and a restore was later rehearsed on its machine. Within 4 s a live gateway had moved to the drill, and acknowledged a job that the live cluster never had. It never went back.

**Cause.** A cluster had only a name, which a drill shares. A gateway took any higher lineage for its cluster's successor, and dialled a removed replica's address until 32 newer ones had pushed it out.

**Fix.** A cluster has an identity, and a drill draws another and says that it is one.

- A gateway keeps to the first identity that serves it, and checks each frame before it believes the addresses, revocations or version in it.
- An SDK names its identity in each `Hello`, and the gateway judges that, so the rule is written once.
- A process that has just started knows no identity, and its settings may still hold the removed replica's address. So it joins a drill only once every address that it was given has answered as one. The command line's survey does the same.
- A drill serves no gateway or SDK that is too old to know this.
- A gateway forgets an address once a serving replica has listed every member without it.

**Options.** The plan was to draw the identity in the log at the raise to version 6. That leaves a cluster unprotected until then, and a real restore of a backup from before the raise would draw a second identity, which the cluster's own gateways would refuse.
The archive's secret is already drawn at the founding and kept by a restore, so the identity is a hash of it, and needs no entry. Finding the secret from it takes about 2^64 hashes.
A drill's identity is a tagged addition in its first snapshot, which 0.2.0 carries along unread. A backup of 0.1.0's has no secret, so a cluster that is restored from one states no identity: it is told from drills, but not from namesakes.
Shards do not store the identity, or their copies could not join a drill.

**Cost.** A program that outlives its cluster must be restarted to join a new one of the same name. A drill needs current SDKs, and refuses newcomers while one of their endpoints is down. Plain HTTP to a drill's address is still served.

**Tests.** `crates/cli/tests/e2e/drills.rs`, `sdk/conformance/test_identity.py`, and those in `crates/server/src/gateway/dialer`.
