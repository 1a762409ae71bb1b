# A hand-over does not allow for slow disks

Found in c84d6e52 by a model testing the core, by reading, and then shown on the release binary.

**How it shows.** Every replica's syncs take 300 or 500 ms, under 100 jobs a second. `gavel cluster lead` tries until its timeout, exits with 6, and tells the operator to check a follower that is sound. 4 runs of 4.
**The control,** with syncs of 10 ms, moves the leadership.

**The promise.** `cluster lead` moves the leadership (docs/operating/runbooks/README.md). The successor is no slower than the leader, and docs/reference/limits.md asks only for syncs of under 1 s.

**The cause.** `hand_over` allows 200 ms, or three round trips (`crates/consensus/src/election.rs:291`). The successor must first have synced the last entry, which under load was appended just before.
`check_fitness` then calls the transfer off (`:273`), and appending resumes. Add the successor's sync time to the allowance.

**Elsewhere,** by reading: the return to a preferred zone uses the same call. Removing the leader is not affected, since that tries again with no entry in between. It took 3.8 s at 300 ms.

**The fix.** The allowance grows by three of a majority's syncs. It is not the successor's own, or one slow disk could hold every write. A hand-over that fails now pauses writes for that much longer.

Test: `leadership_cannot_move_on_slow_disks`.
