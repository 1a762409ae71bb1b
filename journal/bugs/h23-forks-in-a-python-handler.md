# H23: a fork in a Python handler stopped the worker, or aborted the child

## How it showed

`multiprocessing.Pool` in a handler made `run()` return, and a child ignored `terminate()`. Separately, about one forked child in fifteen died of SIGABRT within gRPC.

## Cause

A child shared the socket by which the event loop learns of signals, so the parent took the child's SIGTERM for its own. And gRPC's fork handlers start its threads again in every child; the test suite had turned them off for itself.

## Fix

A forked child gets the program's own signal handlers back, and drops that socket. The two signals are blocked across the fork, so that one which comes at once is not lost.
Importing the SDK turns gRPC's fork handlers off, unless `GRPC_ENABLE_FORK_SUPPORT` is set. The suite no longer sets it.

## Test

`test_a_signal_to_a_forked_child_is_the_childs_alone` and `test_grpc_leaves_a_forked_child_alone` in `sdk/conformance/test_python.py`. Both fail without the fix.

## Cost

A program that uses gRPC for something else in forked children must set that variable to 1.

## Attack

Both original scripts hold. The suite is stricter for no longer setting `GRPC_ENABLE_FORK_SUPPORT`, since its programs now get the SDK's own default.
A child that calls `sys.exit` in a handler [never exited](a-forked-child-goes-on-as-the-worker.md).
