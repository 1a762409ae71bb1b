# Testing the fixes to disks, removals and tokens

A model ran real processes on six shared cores, with their files in memory. [The review](../reviews/the-fixes-to-disks-removals-and-tokens.md) lists the finds.

## What held

- Four runs of 70 to 130 s with kills, emptied disks, and flipped bits in pages, indexes and snapshots. Two switched replicas between 0.2.0 and the new build, and one had small disks. Sampled reads of 237,000 saved jobs found none missing.
- Backups with 2% to 100% of the pages damaged. After a restore onto three replicas, exactly the same keys were refused, and none was absent.
- A returning replica on a tight disk was killed eight times as it fetched, and the leader died meanwhile. It then led, and every waiting job ran. That was done three times.
- A read error for one whole start in each kind of file, in groups of one and three.
- An upgrade from 0.1.0 that was refused for room changed no file.
- Every member of a secured group was replaced, also beside 0.2.0. No newcomer gave a revoked token a list.
- Claims with other queues, at both cluster versions.
- With the leader and one follower deaf to full packets, writes resumed within 1.5 s.

## Not judged

Real power cuts, and file systems other than tmpfs.

## Leads

Seen, but not followed up:

- A damaged replica with no byte free sets its files aside, and then exits for want of room.
- `backup --since` fails if the base's last page is damaged with no good copy.
- A read error in `identity` tells the operator to empty the directory, even in a group of one.

Only read:

- After a restart, `watch_set_aside` knows of no stand-in until the scrub meets it. It may then delete the only good copy of a page.
- A repair asks for a whole run of damaged pages. One that nobody has may keep its neighbours from being mended.
- An old disk whose witness is gone is not stale, so it takes tokens whose revocation it has forgotten until it hears a peer.
- With thousands of revoked tokens, each new one can put the whole list into bulletins.
