# Opening format 4

## The problem

1ceb87d refused the disks and backups of a build that was one day older, and nearly every planned fix changes a rule or a stored type.
Decoding the old bytes is the easy half. The log does not say which worker got a job, when a job became ready, or which token it had: those are computed while applying.
Replicas' snapshots are at different entries. If new rules applied the entries after them, three replicas would reach three states, and contradict what the old cluster had already told workers.

## The options

| for the old entries | verdict |
| --- | --- |
| make the operator drain the cluster, or snapshot every replica at one entry | needs a command of the old binary that does not exist, and fails for a cluster that crashed |
| one state machine, with `if version == 4` around each changed rule | every fix doubles its branch, and the coming rewrite of the layout would have to keep the old placement exactly |
| **a frozen copy, until an `Upgrade` entry** | chosen. About 6,000 lines that nobody edits, guarded by a hash |

| for converting the image | verdict |
| --- | --- |
| make the copy's fields public, and write each conversion | the copy is no longer the released code, so a diff cannot vouch for it |
| mirror every stored struct, and convert field by field | about 40 types, nearly all converted to themselves, to be written again for flat rows |
| decode the old postcard bytes as the new types | positional, so a new field silently shifts the rest |
| **re-encode by name (MessagePack), and decode as the new types** | chosen. One function. A new field states its format 4 value with `#[serde(default)]`, and any other mismatch panics in the fixtures' tests |

CBOR was the first thought. From memory, `ciborium` cannot lend a string or bytes of over 4 KiB to a visitor, which errors and votes can reach, so it was not tried.
Conversion by name stops being enough when rows change shape. The mirror is then needed, once.

Nothing on disk is rewritten at the upgrade, except the identity file, by one rename. Segments and snapshots say their format by their checksum's seed, and key records by a first byte that format 4's never have.
So there is no half-converted directory, and no crash needs its own recovery. The witness's subject goes on naming format 4, or an upgrade would look like a reboot and need every replica.

An empty replica may be sent a format 4 log from its first entry, so an empty state starts as the frozen machine too. A leader may have to send a snapshot before it can commit the `Upgrade`, so a snapshot can hold the frozen image.

## What lost

**An `Upgrade` entry in every cluster, new ones too** (0aa0544). It was uniform, and every simulated run would have passed through it. But it cost each first start a round of consensus for nothing.
A log with no old batch now converts, empty, at its first new one (f3349cb). The price is that only the fixtures exercise the entry.

That extra entry also shifted every simulated run, and four tests failed at 0aa0544, although it changed no rule. They are sensitive to timing, or show faults that were there already:

- `restoring_a_backup_breaks_none`, seed 3000000013: a worker with a lease of 1 s lost it after 707 ms of silence;
- `the_only_gateway_restarts_while_it_is_congested_and_its_replicas_come_and_go`: 13 packets dropped, against none;
- `a_caller_or_worker_that_alone_can_reach_a_gateway_finds_it_within_a_lease_of_its_return`: one of nine was late;
- `known_issue_an_election_that_needs_a_very_slow_disk_takes_over_five_seconds` did not fail.

## The fixtures

The PostgreSQL shards are kept as dumps, because a data directory opens in one major version only. A dump leaves out prepared transactions, so the test prepares them again under format 4's names. That part is made up by the test, and not stored.
The old SDKs are kept as an archive and not read from git, so that a shallow clone can test them.
