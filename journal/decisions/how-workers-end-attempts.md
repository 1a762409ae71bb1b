# How workers end attempts

A worker could report only a result, an error or a permanent error. So three deployments failed a job with three attempts, 100 of 100 at-most-once jobs failed while their program was being replaced,
and a handler that had sent its e-mail failed over a `datetime` in its result. The protocol now has more endings. This is how the workers choose among them.

## A result that cannot be kept

| option | why not |
| --- | --- |
| fail the job for good, as before | it invites a person to retry work that is done |
| cut the result, or write unknown objects with `repr` | a part would pass for the whole |
| an empty result, and the reason in `error` | needs a new ending, and another field in a transaction's `completes`; and an empty result reads as `None` |
| **succeed, with a note as the result** | chosen. The note is not JSON, so decoding it fails loudly |

A program whose output has not ended 11 s after its exit still fails for good: the process that is then killed may have been doing the work.

## Handing back

Whatever a Go or Python handler returns after it has been cancelled counts as handed back, since the usual way to obey a cancellation is to return early. A job that is dispatched after the grace is never started, so an at-most-once one is not lost for that.
`gavel worker` waits for the program to be gone before it reports, or the next attempt would overlap it as a rule.

Python's second signal must kill a process that is stuck in C, so it cannot run code first. The process that holds the session hands the jobs back instead, if the worker dies while it is stopping.
That needs the session's process to outlive the worker, which it does not under systemd or as a container's first process. `grace` is for those.

A program that a signal ends while the worker is stopping is handed back too, since systemd's default is to signal every process.

## A program's other endings

An exit code for snoozing, such as 75, would change what existing programs mean, and has no room for a time. Standard output is often captured by the script. So it is the last line of standard error, after a failing exit.
`gavel txn submit --completes` prints `gavel: give up` there, so a script that ends with it needs no change.

## A Finish that can never work

In Rust a handler submits that transaction itself, and its error is erased by `?`. Treating every `invalid` as permanent would catch other calls, and a new field in `Error` would break programs that take it apart.
So the client notes the answer to a completing transaction under the attempt's token, and the worker reads that if the handler fails.
The note was first kept in the handler's task. A completion from a spawned task was then missed: a hopeless one ran the handler ten times, and one in doubt left an at-most-once job `failed` and not `lost`.

A shard that had never joined was `invalid` too, so a worker that started before its shard failed its jobs for good. A mark on the refusal would have needed four clients to read it, and would have run the handler again.
The cluster now answers `shard_unavailable` if the transaction would complete a running attempt. Every client, 0.1.0's too, sends that again until its deadline, with no second run of the handler.
The price is that a misspelt shard fails the job as slowly as a dead one does.

## A long Python call

The worker used to give up its lease after a minute without running Python, lest a hung one take jobs for ever. But no other hung handler loses its job. It now claims no slots after 3 s, and keeps its lease.
Jobs that arrive in those 3 s wait with it, until their timeout. Where no child process can be started, a long call still starves the heartbeats.

## A process that outlives its attempt

No tool ends what was passed to `ssh`, `docker run` or `at`, and a paused worker overlaps its successor in the same way. So this is a stated limit, and its test now shows that the survivor's transaction aborts.
