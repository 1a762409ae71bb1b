# H22: Python's `transact` deadlocked on a generator

## How it showed

`jobs=` was a generator that called the client. No call in the process ever returned. One that was only slow cost a worker its lease.

## Cause

A blocking call ran its whole method on the SDK's one thread, the caller's iterable and payloads included.

## Fix

It runs on the caller's thread, and hands over only the finished request. A blocking call that is made on the SDK's thread all the same, as by a log handler, raises an error.

## Test

The tests of a generator and of the SDK's own thread in `sdk/conformance/test_python.py`. Both hang without the fix.

## Cost

None.

## Attack

The original script holds. The change was read; nothing was found.
