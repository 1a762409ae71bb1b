# Larger batches under a heavy load, and one unit for each crate

## The problem

Near 300,000 operations a second the whole machine is the limit. Its [cores are not independent](trimming-the-hot-path.md), so whatever any thread saves is the applier's gain too.
Yet entries, parcels and frames were as frequent as at 45,000 a second, and every packet woke a loop.

## What was kept

Each figure is from [one or two runs](../runs/overload-and-heavy-loads.md) of 6 s at 280,000 a second, and each line adds to those above it. The p99s are too noisy to rank the changes; the costs, in µs for each operation, are steadier.

| change | loops | applying | replicas' cores | p99 |
| --- | --: | --: | --: | --- |
| none. This run was overloaded | 29.0 | 13.9 | 14.9 | 4,553 |
| from 100,000 a second, entries are up to 2 ms apart | 26.8 | 13.4 | 14.7 | 63 |
| parcels and frames are 1 ms apart. By itself this showed nothing | 26.4 | 13.6 | 14.6 | 150 |
| several loops that together fill a core poll every 1 ms | 21.9, 23.6 | 12.6, 13.6 | 13.0, 14.7 | 190, 3,030 |
| `codegen-units = 1` | 20.4, 21.4 | 12.1, 12.1 | 12.4, 12.7 | 55, 40 |

Polling every 0.4 ms, without the wider frames, saved nothing. The last change doubles the time of a release build.

## What lost

| | |
| --- | --- |
| entries 3 ms apart | at 300,000 a second, p50 was 40 ms, and applying gained nothing |
| fewer loops | 24.1 µs against 25.3, and that run was overloaded |
| fat LTO | the state's instructions fell by 5.1%, against 4.3% with thin LTO and one unit |
| building with a profile | not built. A stored profile goes stale with any change of compiler or features, so a plain build cannot rely on one |
| compressing the log | not built. The benchmarks' payloads are mostly random, and the applier would pay for it |
| the same spacing at 45,000 a second (row D) | 6.5 to 6.7 cores against about 8, but a p50 of 8.5 ms against about 7.2 |

## What is left

The applier is full at about 375,000 a second. A twentieth or more of the loops' and the lab's time is one cache miss, in the allocator's list of free blocks.
Row B costs twice row A for each operation, with as flat a profile, and writes nearly 1 GiB a second to the one disk.
