# A review of restores, reopening and keys

By somebody who wrote none of it. The designs are in [closed-after-a-restore](../decisions/closed-after-a-restore.md) and [what-a-keys-shape-means](../decisions/what-a-keys-shape-means.md).

## What broke, and is fixed

| | cause | now |
| --- | --- | --- |
| `gavel job history` of a delayed job stopped the replica, while the cluster was closed | a held job's delay ends at the end of time, and formatting that panicked | it shows the real due time, and that it waits for `reopen` |
| a gateway that had served a restored cluster still sent histories, lists and retries to the old one, and so passed on `not_found` | those go by a proxy, which took any replica that answered | the proxy leaves out lower lineages too |
| a drill deleted the witness of a real replica on the same machine (read, not run) | the default path names only the cluster and the replica | a drill refuses a witness that exists |
| a retry of a settled transaction's delayed job began its whole delay again | the job was dated at the verdict | it is dated when the transaction was saved. That is earlier than the commit by the time that the votes took |
| a retry could not be completed while format 4's job with its key in the other case was open | the handler resolved the key to that job | any spelling of the first key matches, with the token |
| a cancelled job was still counted as waiting for `reopen` | nothing took it off the list | its end does |

`Finish` of a job that format 4 stored in upper case always aborted. The author fixed that while this review ran.

## What held, on real processes

- Six kinds of lost key (plain, timed, 9 s and an hour ahead, two days old, random) by nine HTTP routes: `key_expired` while closed, also after a second restore from a backup of the closed cluster, and after a crash.
- New keys of the command line and of Python while closed, and `Finish` with today's Python SDK and 0.1.0's.
- Delays of 20 s and 50 s across both restores. Each job started within 0.3 s after its time, and a cancelled one never.
- Format 4's open, failed, retried and derived keys in either case, both cases stored, and `~1~`: read, repeated, cancelled, retried and dismissed, after an upgrade and after a restore.
- Clusters that 0.1.0 had restored: open if they had served, and otherwise closed. That now has a test.
- Seven of eight incidents of the promise check, under load, on standalone gateways with 0.1.0's three SDKs, seed 7303.

The eighth, `keys_that_only_look_timed`, failed by a fault of its own. It dated a key 12 s ahead and first sent it 2.8 s later, so it was an ordinary timed key, and rightly expired. It was not run again.

Today's Go SDK was only read. The runbook's commands were not run on separate machines.

## Changed tests

The promise check's changes for restores and keys are as strict. So are those to the tests of clocks, restores and keys, and to the simulator's cut-off, except for these:

- Two tests of a backup whose time was wrong used to pass, and are now expected to fail. That is the price of keeping delayed jobs.
- The simulator excuses every kept job, for the rest of a run, once any wrong clock has had a say. That includes a wrong restoring clock, which the limit does not cover.
- The seeds no longer have to show attempts that are completed while closed. Only a planted bug shows that they reach that rule.

## Left

- **The backup's time is taken on trust.** A second clock, that of the machine which takes the backup, could be written into the file, and delayed jobs lost if the two disagree. It was not built.
- A transaction that completes an attempt is taken while closed even if its own key, or a job's, was chosen by the caller and used by another request after the backup. The guarantees now say so.
- Two transactions under one key, both from after the backup, pass for one with two parts if a shard numbered them in a row (read, not run).
  *Later:* this version cannot bring that about. It takes no transaction for a shard until the whole of its list has been adopted, and from then on refuses every listed key.
  `a_shard_is_never_sent_a_second_transaction_under_a_key_that_it_holds` tries the key at each entry in between. Whether 0.1.0 could leave a shard so was not tried.
