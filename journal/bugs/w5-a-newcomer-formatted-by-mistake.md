# W5: a newcomer that was formatted by mistake served as the same cluster

## How it showed

A newcomer was given `cluster init --cluster ID`, and listed only itself in `--peers`. A client and a worker that reached it ran a finished `at_most_once` job again.

## Cause

Founders ask each other before they serve, which stops the mistake when others are listed. A group of one asks nobody, and nothing on its machine tells a founder from a newcomer.

## Fix

So the operator has to say. A directory that was formatted with a *given* ID founds a group of one only if `init` also had `--alone`. Otherwise the server exits, and says how to join or to found. An ID that `init` has just made up cannot be in use.

## Test

`a_newcomer_that_was_formatted_by_mistake_founds_no_second_cluster`, in `crates/cli/tests/e2e/members.rs`.

## Cost

Scripts that found a cluster of one with a given ID need the flag.

## Attack

The original script holds. With the check taken out, the test fails. Nothing was found.
