# Whose word is taken for a branch

Saving a transaction of branches commits it. [A caller who made up the names](../bugs/made-up-branches-closed-a-shard.md) could thus fill a shard's backlog with what looks like lost work.
A fix had to keep programs on 0.4.0's SDKs working, and a real loss must still wait for a person. The options were weighed by reasoning, and only the last was built.

| option | why not, or why |
| --- | --- |
| the adapter proves from its tables that a name was never prepared, and drops it | it cannot. A branch that was rolled back by hand, or lost in a failover, takes its marker with it. Only a sequence outlasts a rollback, and its gaps name nobody and are made by every ordinary one. And the caller has been told `committed` by then |
| the database gives a MAC of the name, and the cluster demands it | exact, and costs no round trip. But 0.4.0's SDKs send nothing that came from the database, so they would be refused, or else anybody could pose as one |
| a MAC, and a vote for callers who have none | exact too. Programs on 0.4.0's SDKs would get [about half their rate](branches.md), and stop whenever an adapter does. A vote that timed out would use up the key. It needs a new field, a key in the state, and a result from `JoinPgx`, which can only execute |
| record the token, and let an administrator write its branches off | the shard is still closed until somebody acts |
| **ask the adapter about a token's first branch, and about all once the shard is crowded** | chosen. It needs nothing of an SDK, and changes nothing that is stored or replayed, so it works before the cluster's version is raised |

## How it works

The replica refuses the call with `shard_unavailable`, which every SDK repeats, and meanwhile asks the shard through the log. Holding the call instead would hold up its link's window.
It never refuses a branch for good on an adapter's answer, since the caller would then roll back a branch that another copy of the call may have committed.
A name that the log has doomed or committed is let through without a question, so that its caller gets the usual answer. That earns no trust.

Trust by token does not stop a stolen token, or anybody in a cluster without security. So each replica also passes only a sixteenth of the shard's limit between two looks at its backlog, and nothing unconfirmed once half is used.
An adapter of 0.4.0 votes no on the question. Its shard is then taken on anybody's word for 10 s at a time, within the same allowance.

## Cost

| | |
| --- | --- |
| a token's first branch on a shard, at each replica, after each start | one refusal and its backoff, two reads and one transaction. It needs the adapter |
| later branches | no request. One read for each 1,563 on a shard, with the default backlog |
| while half of a shard's backlog is used | every branch costs what the first does |

## What is left

A token that has been confirmed, or any caller without security, can still commit made-up names up to about half of a backlog. They look like losses, and stay until a person marks them repaired. Until then that shard's branches are slower.
Closing that needs the MAC, once no SDK without it is supported.
