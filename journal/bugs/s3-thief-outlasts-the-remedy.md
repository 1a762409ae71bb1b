# S3: the remedy for a stolen certificate left the thief connected

## How it showed

After the CA had been rotated and retired, and every token replaced, a worker still ran a job that the thief made up. An honest gateway kept its link to a thief that posed as a replica, gave it a new token, and passed on its false `committed`.

## Cause

Only the port between replicas judged a connection again. The SDKs, and the gateway's dialer, read `ca.pem` only to connect, and a thief does not hang up.

## Fix

Each connection remembers the CAs that it was made under, looks at the file every second, and ends if one has gone. Adding a CA ends nothing.
In Rust this is in the TLS transport (`crates/sdk/src/connection/tls.rs`), so it covers streams that were left and are still read, admin clients, and a gateway's links and proxy connections. In Go and Python each stream does it.
The first version failed the test that replaces the CA under load, whose client makes no retries. So a Rust stream now has half a second's notice, in which it moves and lets its calls finish. Go's and Python's calls always retry.

The other end's certificate is not simply verified again, because Python's gRPC does not show it. Little would be saved: a long-lived connection holds the certificate from before the renewal.

## Test

`test_a_connection_ends_when_its_ca_leaves_the_file` in `sdk/conformance/test_security.py`, for a client and a worker of each SDK, and `crates/cli/tests/e2e/security/stolen_keys.rs`, which also covers a gateway, and a CA that is only added. All failed before.

## Cost

Retiring a CA makes every program connect again once, as it gets the new file, and calls that are still in flight are retried. A gateway loses all its links at that moment, until it has dialled again. Each TLS connection wakes once a second.

## Attack

Rust's transport and Go's and Python's streams were read, and the original reproduction holds. Nothing was found.
