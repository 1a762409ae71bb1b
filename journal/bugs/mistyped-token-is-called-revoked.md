# `gavel token revoke` reported success for a mistyped id

A model testing the guards saw `token 0000000000000000 is revoked` in 0.2.0. The token that was meant goes on working.

## Cause

The cluster keeps no list of the tokens that were made, and the command did not look at the authority's.

## Fix

The command revokes the id, and then looks it up in the authority, if that is at hand and is this cluster's. It names the token's owner, or exits with 4.

Refusing before the revocation would leave a stolen token working whenever the authority at hand is an old copy. A check digit would not help, since the ids that exist have none.

## What is left

Away from the authority nothing can tell. The command still succeeds there, as scripts expect, and says that the id was not checked.

## Test

`regressions/run mistyped_token_is_called_revoked`.
