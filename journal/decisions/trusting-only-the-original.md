# Trusting only the original

## The problem

"This disk is current" was true of a copy, and work was [lost all the same](../bugs/l1-a-directory-that-was-left.md): the original, with its witness, completed another majority. `trust-disk` asked too little.

## The rule

Each start records its *place* in the log. A start elsewhere leaves a caveat, which lasts until the disk is confirmed. With it, `--trust-disk` is not followed, and the command needs `--original-is-gone`.
A log that is shorter than [the others remember](remembering-what-each-replica-stored.md) needs `--accept-data-loss`. One function in consensus holds these refusals, and checks them again as it acts.

| part of the place | why |
| --- | --- |
| the machine's id | tells a volume that was cloned or moved to another machine |
| the host name | containers often have no machine id, and clones share one. A changed name only costs a refusal |
| the inode and birth time of `log/` | not of the data directory, which is often a mount point and outlives having a backup copied into it |
| not the device's number | it can change at a reboot, which is the one case that trust is for |

Format 4 recorded no place. Taking the first start's for the original would trust a copy made just before the upgrade, so such a disk has a caveat until it has counted once.
Its witness, an admission or a roll call all do that, so an upgrade needs no command.

## Evidence, and what is left

With the comparison planted out, seed 19 commits two entries at one index. Seeds used to skip that run, as beyond the promises.
A clone of a whole machine, or a volume that is set back in place, has the same place. Those are noticed only by what the others remember.

The lab's test that a breach gets noticed had relied on `--trust-disk` believing a copy. Its `old_disk` now sets the files back in place, and that test takes its copy while the survivors are cut off.
