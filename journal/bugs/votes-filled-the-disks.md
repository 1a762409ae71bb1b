# Votes' details filled the disks

**Found by** the model that made the first fixes to disks, by reading. The model that fixed it reproduced it.

**How it showed.** 1,000 transactions of 64 empty parts came at once to a disk of 180 MiB. Each vote had 4 KiB, and the replica stopped.

**Cause.** The first guess was that votes were not charged at all. They were: the backlog sets 4 KiB aside for each undecided part, and the reserve holds twice the backlog.
But that is sampled. Between two readings only the log is charged, where such a part takes a few bytes, so one burst could admit the whole backlog.

**Fix.** A second account in `Allowance` charges each part as its look-up passes. It is outside `apply`, so it holds at any cluster version.
A completing transaction with over 8 parts is now treated like one with large parts.

**Cost.** None while three times `--backlog-mib` is free beyond the reserve. Below that, by calculation, each of five replicas admits about 17,000 parts a second for each GiB.

**Test.** `votes_fill_the_disks`.

**A second way.** A model that attacked the fix saw that the charge lasts only a second. After it, the reserve held two copies of a vote, and there can be four: the log, two snapshots, and the key's record.
With shards that held their votes until the disk refused more work, one run of eight stopped a group of one, on disks of 500 to 1,000 MiB, and another came within 24 MiB.
The reserve now holds four copies. On 600 MiB, half as many transactions were then admitted, and five runs left at least 374 MiB. The figures above fall by a quarter, and begin at four times `--backlog-mib`.
The run showed the bug too seldom to keep, so the test is `open_transactions_keep_room_for_every_copy_of_their_votes`.
