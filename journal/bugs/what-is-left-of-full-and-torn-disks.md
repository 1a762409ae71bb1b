# Three bugs that the fixes to disks left open

**Found by** the model that made those fixes, and a review of the log.

| bug | cause |
| --- | --- |
| [Transactions fill the disks](votes-filled-the-disks.md) | Room is kept for jobs' results and for follow-up jobs, but not for votes' details, which has not been reproduced. [A completing transaction's parts](completions-parts-fill-the-disks.md) have been fixed since |
| [A smaller disk fills](../decisions/room-on-full-disks.md) | Admission goes by the majority's room, and a follower cannot decline an entry |
| [A torn sector costs a rebuild](a-torn-persist-record-cost-a-rebuild.md) | With no persist record, `Ending::of` cannot tell a reused file's old frames from damaged new ones |

Each page names its test.
