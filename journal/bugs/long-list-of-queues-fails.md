# A list of queues of over 4 MiB failed

A model testing the API made 32,000 queues with names of 128 bytes in 0.2.0, which is within both limits. `gavel queue list` exited with 7, and the SDKs said `too_large`, with the advice to use that command.

## Cause

The command kept its library's limit of 4 MiB on an answer, and a stream had the same.

## Fix

The command takes 64 MiB, which is all that a node holds for a connection. A stream carries 7 MiB, since every released SDK accepts frames of 8.

Pages would need a new field, which a 0.2.0 cluster refuses, and a loop in each SDK. Without them, an SDK's client still cannot list over about 50,000 queues with the longest names. That takes more than the 32,768 that may have jobs and no workers, and the advice in its error now works.

## Test

`regressions/run long_list_of_queues_fails`.
