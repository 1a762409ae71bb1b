# Spacing entries by time

## The problem

The leader appended an entry only while fewer than two were uncommitted. Under load both places were nearly always taken, so a parcel waited for a commit before its own round began. On quick disks the same rule made entries as fast as they could be committed.
An entry costs each replica a sync, which is 0.1 to 0.2 ms of processor on a virtual machine, and several wake-ups, whatever its size.

## Options

| | |
| --- | --- |
| more entries in flight | removes the wait, but makes up to four times the entries |
| a fixed spacing | a lone caller's two votes come a moment apart, and the second would wait |
| a token bucket | a lone caller makes up to five entries for each transaction, which is as fast as a crowd should |
| a spacing that follows the rate of operations | a lone caller on a quick disk reaches any threshold that helps at 5,000 a second |
| **a spacing that follows how many operations overlap** | chosen. One caller who waits for each answer never overlaps itself |

Each operation of the last 25 ms that overlapped another adds 10 µs, up to 1 ms. A full entry does not wait. Beyond eight uncommitted entries each adds 0.5 ms, and twenty are the most, so that distance or a slow disk cannot fill Raft's window.
While a gateway is congested, or even the quickest peer's answers queue for 10 ms, the limit is two, as before: a count slows the log down with the network, and a time does not.

## Measurements

[The runs](../runs/the-logs-path.md) have every figure. At 45,000 a second, this change alone took p50 / p99 to decided from 25.0 / 81.5 ms to 18.7 / 49.8 in the quietest run, and halved the p50 in the two others. At 150 a second it changed nothing that showed.
Half the spacing saved 1 ms at p50 and took a quarter more of the replicas' processor time, in one run.

## What it turned up

`gateways_that_are_short_of_packets_carry_their_load_within_five_seconds` failed on one of its three seeds. Over 24 seeds it failed twice with this rule, and once with two entries in flight: a gateway still sheds or moves a stream just after the 5 s.
Only gateways are short of packets there. Later changes of timing made those three seeds pass again, which mends nothing.
