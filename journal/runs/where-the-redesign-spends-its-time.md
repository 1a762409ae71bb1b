# Where the redesign spends its time

Offered 450,000 operations a second, the redesign carried about 300,000, with the applying thread nearly always busy. The guess was that tiny messages were the cause. **It was mostly wrong: nothing here raised the capacity.**

All runs are of `scripts/benchmark`, for 3 or 4 s, on a 32-core virtual machine (AMD EPYC) that ran nothing else. Its host was not always quiet. Times are p50 / p99 to decided, in ms. Costs are µs for each operation, over all five replicas.

## Profiles at 260,000 a second

| threads | cost | in the kernel | the largest shares, in percent |
| --- | --- | --- | --- |
| apply | 14.7 | 8% | `apply_batch` with what it inlines 10.8, `Lookahead::next_part` 6.1, `begin` 5.3, a kernel lock's release 4.8, `memmove` 4.8, `Lookahead::scan` 3.1, `Ranking::set` 3.0, `act_on` 2.3, `Watchers::has` 2.2 |
| Tokio | 30.8 | 34% | a kernel lock's release 9.5, switching tasks 8.8, `memmove` 6.6, the allocator 6.1, and nothing else above 1.4 |

Applying is flat, and mostly in the state itself, which takes 1.1 on an idle machine where this thread takes 2.5 to 2.9. The heap is already 96% huge pages. The machine reports one 32 MiB cache for all five replicas and the lab, which is the likeliest cause. That was not tested.

## Gathering participants' work

Beyond 250 prepares in 20 ms on one replica, each adds 6 µs to the time between two flushes, up to 6 ms. So lighter loads and lone callers never wait.

| | without | with |
| --- | --- | --- |
| 260,000 offered | 57 / 143, 33 / 181, 36 / 153, 28 / 91 | 38 / 96, 33 / 82, 36 / 181 (while profiled), 51 / 1,609 (a longer run) |
| the same, with spaced frames too | 30 / 160, 33 / 105 | 30 / 70, 31 / 77 |
| the shards' cost in those runs | 9.9 to 10.6 | 8.3 to 8.8 |
| applying's cost | 13.8 to 14.6 | 13.9 to 15.7 |
| thousands carried of 330 | 305, 312 | 324, 241, 315 |

It saves the shards a sixth. The replicas gain nothing that shows. Neither this change nor the next is merged.

## Skipping records without building them

A read of a finished key decoded half a block, which was most of the readers' profile. Skipping took them from 0.67 and 0.71 to 0.63 and 0.64. Those runs ended just after the repeats of 5 s ago began, so the gain in a long run is not known.

## What lost

- **Frames and parcels spaced by load, up to 2 ms.** Tokio's cost was 28.7 and 28.8, against 27.4 and 29.8. It also failed two of the handler's tests. Fixed spacings of 2 and 1.5 ms, with work gathered for 8, carried 333,000 of 450,000 against 303,000, once.
  With both spacings by load, 297,000 of 340,000 were carried, against 336,000 with neither.
- **Entries 3 or 5 ms apart, and four times as large,** carried 198,000 to 267,000. The host was busy then, so this proves little.
- **`--backlog-mib=4096`** carried 307,000 of 330,000, against 315,000, and still refused some.

## Leads

- **Snapshots may cause the stalls.** With `--snapshot-every-mib=2048`, 260,000 took 28 / 162 with no refusal, against 51 / 1,609 with 138,000. At 330,000 it was 56 / 1,015 against 134 / 4,461. That is one run of each.
  Of the shorter runs at 260,000, the two with many refusals were the two in which the snapshots' thread cost over 1, where it usually costs 0.3. A backlog also makes snapshots larger, so the cause may run either way.
- **Tokio's threads wake each other.** At 45,000 a second they cost 93 with one thread and 129 with two, where four had cost about 170. One thread was 92% busy, so the number would have to follow the load.

## The code

Gathering is 34e56d2f, and skipping records 32c9dbc3. The spacings that lost are fc3fda23 and be717c7f. None is in the product.
