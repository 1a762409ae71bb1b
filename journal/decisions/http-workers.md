# Workers over HTTP

Every call goes through the log. A worker's name and queue make one session, with a free slot for each take that waits, so placement treats it like any other. Each attempt has a lease of its own.
A job for a waiting take is only *offered*, and a second entry claims it. One that is not claimed has not started, so a caller that has gone costs the job no attempt.

| rejected | why |
| --- | --- |
| a session for each take | a broken worker could not be told from a bad job |
| sessions held by gateways | a repeat through another gateway would not find its attempt |
| heartbeats outside the log | a stale replica would answer 409 wrongly |

One run on four cores of a busy machine, which held three replicas and one Node.js process with both the client and the worker. Payloads were 100 bytes, and handlers did nothing.

| | HTTP | stream (TypeScript) |
| --- | --: | --: |
| enqueue to result, alone, p50, ms | 9.2 | 6.3 |
| jobs a second, 64 slots | 2,900 | 10,200 |

Submitting over HTTP from 512 connections (`wrk`, on the same cores) gave 31,100 and 26,700 a second. The profile is flat, with 41% in the kernel, and nothing was changed.
