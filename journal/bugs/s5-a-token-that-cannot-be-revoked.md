# S5: any token could keep itself from being revoked

## How it showed

A viewer held every connection of every replica, and `gavel token revoke` found no replica that answered.

## Cause

A newcomer was closed before it could show a token.

## Fix

`--max-connections` now counts the connections that have shown a good token. Strangers have places beyond that, at least 1,024 unless files are scarce, and an admin needs no other. Anybody else is told `overloaded`, and stays a stranger, which the next newcomers oust. A handful of kept places would not do, since a flood of newcomers could oust the admin in the middle of its handshake.

## Test

`a_token_that_holds_every_connection_can_be_revoked` in `crates/cli/tests/e2e/security/hoarding.rs` failed on the binary from before the fix. The original case holds.

## Cost

A caller that is turned away pays for a handshake first. Where the limit on open files is what binds, a secured process takes up to 1,024 fewer callers. A flood of 8,192 new connections, or as many as there are files for, within one handshake's time can still oust an admin, who must then try again.

## Attack

The original case holds. A revocation also got through, in 0.8 s, while a worker [flooded the log](a-flood-of-reports.md). A flood of 8,192 connections was not tried.
