# Replacing a gateway's token cut it off

A model testing the operator's tools followed "replace a token" in 0.2.0. Five seconds after the file had changed, revoking the old token made all three gateways answer `no_quorum` together for a second.

## Cause

A link kept the token that it was opened with. When that lapsed, the gateway lost every link, took that for a refusal, and waited about 2 s.

## Fix

When the file changes, the gateway opens a second link to each replica, and closes the first only once the second has been answered. So a bad new token costs nothing while the old one is good. A link that ends after the file has changed is opened again with no wait.

Dropping the wait alone would not do, since a gateway with no link refuses calls at once.

`gavel certs retire ca` did the same, since it ends every connection that was made while the old CA was in the file. So a change to that file counts too, and every connection now gets the half second of notice that SDKs' streams had.

The first fix forgot a link as soon as its successor was answered, although it could still be the home. A model that was asked to break it saw lists fail with `no_quorum` meanwhile. A link now serves those until it ends, and the home's ends last.

## Cost

Its shards and workers claim again, as after any change of home. Each link reads both files ten times a second. A link outlasts a retired CA by up to 1.5 s, from 1.

## Tests

The cases `replacing_a_gateways_token_cuts_it_off`, `retiring_a_ca_cuts_a_gateway_off` and `new_token_fails_a_gateways_lists`.
