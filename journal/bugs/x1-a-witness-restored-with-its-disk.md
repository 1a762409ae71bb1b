# X1: a witness that is restored together with its disk

*Partly superseded by [remembering what each replica has stored](../decisions/remembering-what-each-replica-stored.md), which closes most of what this calls unfixable.*

## How it showed

Reverting a virtual machine, memory and all, sets back the disk, the witness and perhaps the running process. The replica then votes as if it had forgotten nothing.

## Cause, and why there is no fix

Take five replicas. In one run, `c` is saved at time t; `a`, `b` and `c` commit X while `d` and `e` are cut off; `a` and `b` crash; and `c` is reverted to t. In another, `c` is paused at t,
X is never sent, and `a` and `b` crash. From then on `c`, `d` and `e` have the same memory, the same disks and the same messages in both. Only clocks could differ, and they may be wrong.
The second run is a pause and a minority's crash, in which the brief demands service. So they serve in the first too, without X.

[Generations](l1-a-directory-that-was-left.md) do not help, since `c` never started anew, and had nothing to tell anybody. The evidence must be something that is not reverted, and is written with each acknowledgement.
If it is other replicas, a commit needs four of five, and two crashes stop service. Otherwise it is a device outside the machine's snapshot, which Gavel cannot assume.

Refusing whenever in doubt does not help, because nothing marks the doubt. `c` could stop counting whenever it finds that its monotonic clock has lost time to the others'. But a hypervisor may bring that clock
up to date, the others may have rebooted, and the revert may go back by less than a message's delay. A virtual machine's generation id shows a revert only where the hypervisor offers one, and never files that were copied back.

## Test

`witness_restored_with_its_disk`, in `regressions/`, is expected to fail.

## Attack

The argument was read, and holds.

**A second look.** It is a proof: it uses only a pause and a minority's crash, which the brief demands service through. The one way out is a commit on four of five, which breaks that promise instead. No fix is left to try.
