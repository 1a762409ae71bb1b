# A change's id is remembered as a key is

**The problem.** A copy of a request can wait in a paused gateway while another copy is answered. For a change to a schedule or a queue, the state knew copies by three rings of recent digests.
After 4,096 other changes a late put brought a deleted schedule back, and a late pause stopped a queue again. Programs that put their schedules at each start make that many. An earlier fix had added the third ring, and only moved the bound.

**Options.** None was measured: these changes are rare, and the choice is about what can be promised.

| | why not |
| --- | --- |
| larger rings | any bound can be passed, and the rings are in every snapshot |
| a record that expires with the id's own time, and `key_expired` for an older id | it bounds the disk. But a pause would then depend on the operator's clock, and a pause is what one reaches for when clocks are wrong |
| claim the id first, as a bulk change does, and then send the order | two entries. A replica that fails between them leaves an id that is used up, and a change that was never made |
| a revision and `If-Match` | it helps only callers that read first. It is still the only cure for a caller that sends no id |
| **one order that checks, obeys and records** | chosen |

**How.** `Order::Recorded` has the request's id, and the entry as of which its sender's disk lacked the record. The state asks its recent keys about the rest, exactly as for a submission.
The record is written in the same entry as the effect, and is kept for good. A deletion that found nothing is recorded too. Other refusals are not, so the same id can be sent again once their cause has gone.

**Wrong guesses.** The rings were meant to be deleted. They stay, inside the new order: stored logs replay by them, and only they know a copy whose twin was obeyed just before the version was raised.
The first draft also passed a barrier before it looked. Reads are the first thing that an overloaded replica refuses, so that would have refused the pause that ends the overload. It now passes one only for a repeat.

**Full disks.** A review found that nothing bounded the records: full disks refuse a new key, and took every change. Refusing changes too would stop a pause, and every program that puts its schedules as it starts, just when workers are needed.
So they are recorded until the disks refuse follow-ups, which is about 64 MiB after they refuse new work. Beyond that they are obeyed with no record, and only the rings know their copies.

**What is left.** Each change takes a record on disk for good, as a key with no time does. A restore forgets the changes since its backup, with their ids.
