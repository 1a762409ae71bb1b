# P16: a majority on intact disks does not serve after a reboot, while a replica is missing

## How it showed

Of five, two are down and a third is rebooted; or one is down and two are rebooted. Writes are refused until the missing ones return. The brief asks for service within 5 s.

## Cause, and why there is no fix while old disks are survived

A reboot erases the witness, so a rebooted replica has only its disk, and an old copy of that is a disk that it really once had.

- **Two down, one rebooted.** `c`, `d` and `e` commit X; `d` and `e` go down; `c` reboots on a copy from before X. For `a`, `b` and `c`, every byte is as in a run with no X and an intact `c`.
- **One down, two rebooted.** `c`, `d` and `e` commit X; `e` goes down; `c` and `d` reboot on copies from before X. That is two lost disks, which five must survive. For `a` to `d`, every byte is as in a run with no X and intact disks.

In each pair, serving loses X in one run, and refusing is late in the other. Gavel refuses. `--trust-disk` chooses the other way: it keeps all five of the brief's promises under crashes, pauses and partitions, and gives up surviving
a disk that was set back across a reboot.

Evidence that outlives a reboot would mend it: a witness that is synced to a second device. That was not built. It would cost a second sync for every write, and is only as good as the promise that the two devices are never restored together.

## Test

`rebooted_majority_never_serves`, in `regressions/`, is expected to fail.

## Attack

Both pairs of runs were read, and hold.
