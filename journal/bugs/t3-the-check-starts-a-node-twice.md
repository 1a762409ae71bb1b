# T3: the promise check could start a node twice

## How it showed

Now and then `members` never finished, and the checker then raised `IndexError`.

## Cause

`Node.start` looked whether its process was running, and then awaited the new one. Two faults that ended together both saw none, and started one each.
The recorder could forget the one that held the port, and so never kill or pause it. A kill in the same interval did nothing.

A run that did not finish has no final reads, and the forgeries took the first of those for granted.

The double start was reproduced by itself. That it caused those unfinished runs is inferred.

## Fix

A node starts and is killed under a lock. The forgeries pass over keys that were never read back.

## Test

`promises/tests/test_nodes.py`, and `test_a_key_that_was_never_read_back_is_passed_over` in `promises/tests/test_verdict.py`. All three fail without the fix.

## Cost

None.
