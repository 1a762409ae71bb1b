# Cancel, retry, dismiss and abort ignored `dry_run`

Found by a model testing the HTTP interface.

## How it showed

Each acted, and answered 200, with `dry_run` in its query or its body. The routes beside them take that field.

## Cause

They read neither.

## Fix

They refuse any field that they do not know. Every other route that changes something already did, as does gRPC.

## Cost

A caller that sent these routes some other body must stop.

## Test

`a_route_that_has_no_dry_run_refuses_one`, in `crates/cli/tests/e2e/bulk/copies.rs`.
