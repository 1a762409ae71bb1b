# Review of the archive

A model that had not written it read `crates/archive`, and the storage and server code around it, and then tried it on real
processes. **No key that had run ever read as new.** Five faults were found, all of which cost service or disk.

## What broke

| fault | how it was found | now |
| --- | --- | --- |
| In a group of one, one read of a key on a damaged page stopped the replica for good, with all its open work | 20 flipped bits under load | A replica that cannot be rebuilt runs on, and refuses only what needs the page |
| A restore wrote every page of every backup in the chain before it deleted the expired ones | reading; then a chain of 15 peaked at 360 MiB for 104 MiB of keys | It skips them. Another chain, of 21 files and 311 MiB, peaked at its final 52 MiB |
| A peer that had yet to write a page answered as one that had deleted it. If all did, as while they replay after a power cut, one damaged page cost a rebuild | reading, and a test of the store. Two tries on processes missed the moment | It says that it is catching up |
| If two fetches overlapped, adopting the first lost track of the second's pages, and adopting that stopped the replica | reading, and a test of the store | The second is made again |
| An audit stopped the replica if a fetched snapshot passed over the pages that it was reading | reading, and a test of the store | It is declined |

The first had been a choice. But stopping is only useful where a rebuild follows, and an error never means "absent", so
running on risks no wrong answer.

## What held

Twelve clients submitted jobs over HTTP, with timed and untimed keys and results of up to 60 kB. They repeated and read
finished keys on every replica, and retried or dismissed failed jobs. Every answer was compared with the job's first, and
each replica's list of failed jobs with the clients' own. The retention was 8 s, so files of the real size expired. The
script was not kept.

| trial | runs | |
| --- | --: | --- |
| kills during fetches, pauses, emptied disks, absences of up to 14 s, and an incremental backup every 5 s | 2 | 1,300 bits were flipped meanwhile, half of them in index files. None caused a rebuild |
| a restore of each chain, and then the lost cluster's `keys/` put into a restored replica | 2 | |
| an upgrade from format 4, with snapshots every 1, 40, and 150 or 4,000 MiB, and one replica 3 s behind | 5 | 36 kills or power cuts in each, at random moments. The replicas' pages were equal afterwards |
| all disks down to their reserve, a start with them filled, and then room again | 1 | New work was refused with the reason, and no replica stopped |
| the lab, at 3,000 operations a second with text keys, a fifth of them repeated, and five faults | 1 | 155,733 keys were checked |
| 5,000 records of awkward texts and extreme times, through the codec | | It is now a test |

`Found::through` was argued as well. It is read before the probe, and raised only after the records can be seen. `adopted`
is raised before any page is forgotten, and read after the probe. `store_if_empty` can race with `adopt`, which is harmless
only because **each batch is one entry**. With longer batches, `adopt` could lower `through`.

Two earlier runs reported wrong results by the script's own mistake: its results were over the limit of 64 KiB.

## Left as it is

These come from reading, and were not run.

- A damaged page that every peer has already expired costs a rebuild, although the next snapshot would expire it too.
- A replica that was away for longer than the retention holds both its old pages and the new until the fetch is saved.
- Repair asks the peers in a fixed order, so a frozen one delays each run of damaged pages.
- `--since` reads only the header of the earlier backup. Only `verify` shows that a chain is whole.
