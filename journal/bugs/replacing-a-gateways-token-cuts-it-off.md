# Replacing a gateway's token cut it off

A model testing the operator's tools followed "replace a token" in 0.2.0. Five seconds after the file had changed, revoking the old token made all three gateways answer `no_quorum` together for a second.

## Cause

A link kept the token that it was opened with. When that lapsed, the gateway lost every link, took that for a refusal, and waited about 2 s.

## Fix

When the file changes, the gateway opens a second link to each replica, and closes the first only once the second has been answered. So a bad new token costs nothing while the old one is good. A link that ends after the file has changed is opened again with no wait.

Dropping the wait alone would not do, since a gateway with no link refuses calls at once.

## Cost

Its shards and workers claim again, as after any change of home. Each link reads the file four times a second.

## Test

`regressions/run replacing_a_gateways_token_cuts_it_off`.
