# The new search filled gateways' networks during an outage

## How it showed

`short_of_packets_and_replicas` passed in two runs of the whole suite, and failed in the third: four calls on new connections got no error within 3 s. Run by itself, four and eight at a time, it then failed 12 times of 12.

## Cause

[P3's fix](bug-p3-slow-search.md) has each waiting caller try every address every 3 s. So 1,200 callers made about 6,500 attempts in an outage of 4 s, and their packets overflowed the gateways' queues.

## Fix

The Rust SDK's attempts take fewer packets (`connection/trial.rs`). An attempt's first words leave together, and one that comes to nothing is reset.

| | runs that passed |
| --- | --- |
| ignoring dials sooner, which ignored the callers that were owed an error too; not kept | 0 of 8 |
| the reset alone | 1 of 4 |
| both | 6 of 6 |

**The margin is thin, and the number of attempts is unchanged.** The Go and Python SDKs leave their sockets to gRPC, and have not had this fix. It is part of P3's known issue.

## Test

That test, unchanged, and `a_connection_is_reset_unless_it_is_kept`.

## Cost

A stream's greeting comes about 2 ms later, and an attempt holds a second file descriptor until it ends.
