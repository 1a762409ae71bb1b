# A wait outlived its link, and panicked the replica

Found by a model testing the state machine.

## How it showed

Gateways were killed just as `?wait=started` calls for shelved jobs arrived. When those jobs started, much later, replicas aborted with `no entry found for key`: two of three in the run that was repeated for this fix.

## Cause

A handler tells the applier to forget each call that it knows to be watching. One whose question about the shelf was still with the applier was not among them, and the handler ended without reading the answer.
The applier dropped the link and kept the watcher. Answering that looked the link up by index, if some other link had a large answer on its way.

## Fix

The applier drops a link's watchers with the link. It counts them by link, because operators' requests each have a short link of their own, and a search of 75,000 watchers at every end would stall it.
Nothing in `applier/links.rs` panics for a link that has ended, and nor does the host's table of links.

Making the handler wait for the answer was considered. It would close this path, but would still rest on two messages never crossing.

The other indexes, `expect`s and `unreachable`s of the applier and the handler were read for the same mistake:

| what is looked up | why it is there |
| --- | --- |
| a participant's line | lines are detached at their link's end and at each dismissal, and a grant for an ended link is not attached |
| a call by its ticket | every message from outside the handler is checked against the table first, and deadlines are cleared with their calls |
| a watched key's status | a finished key answers its watchers in the same entry, a shelved one leaves its status, and a snapshot is installed only after all waits are interrupted |
| a take that waits | it is only told, which does nothing for an ended link. The state ends every wait within five minutes |
| a gateway at its ping | a handler passes on no ping before the hello or after the link's end |

## Cost

One more update of a small table as each wait begins and ends. It was not measured.

## Test

`a_wait_that_begins_as_its_link_closes_ends_with_the_link`, in `crates/core/src/handler/tests/shelf.rs`.
