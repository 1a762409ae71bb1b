# Callers with no token filled a node's memory

Found by a model testing the HTTP and gRPC interfaces.

## How it showed

A thousand HTTP/2 connections with no token each sent 61 KB: 125 probes with 470 empty headers each. The replica went from 66 to 1,586 MiB.

## Cause

Strangers' calls were counted in the router's guard. By then a request had been decoded, had been given a task and, if it was a `GET`, had queued for the pool. Nothing bounded those that were on their way.
HPACK sends a repeated header in one byte, and it takes about a hundred once decoded. Calls with tokens were likewise charged only after that queue.

## Fix

- The connection itself judges the token and counts the call (`Visit::admit`), and drops a refused caller's headers. A call that is over the count gets no task, and its connection ends in the same poll.
- `h2` decodes all that it can read before it hands over the first request, so a stranger is read 4 KiB in each poll.
- All that a stranger has sent is charged, with 1 KiB for each stream and 64 KiB for headers that are left unfinished. Strangers share 64 MiB, the fullest make way, and each has 8 KiB free.
  Their frames used to count in the 1 GiB that tokens share, and unfinished headers nowhere.

The report suggested fewer streams and headers for strangers. `hyper` cannot raise a connection's limit on streams once it has shown a token, and has no limit on the number of HTTP/2 headers, so neither was used.

## Cost

A token that has not been seen before is now verified on an event loop for a `GET` too, as it already was for a small write.
While strangers have sent over 64 MiB, one that uploads a large body is cut off, where it would have been told `unauthenticated`.

## Test

`crates/cli/tests/e2e/security/strangers.rs`. All three fail on 0.2.0. With 300 connections of 1,000 calls each, a node grew by 4,479 MiB for probes and 4,250 MiB for gRPC's health checks, and now grows by 40 to 62 MiB.
The first case now takes the replica from 72 to 158 MiB.

A replica's peak in MiB, from about 70, in one run each with 4,000 connections that have no token:

| each sends | 0.2.0 | now |
| --- | --: | --: |
| 60 KB of an HTTP/1 header | 551 | 174 |
| unfinished HTTP/2 headers | 396 | 164 |
| a request for `/openapi.json`, and reads nothing | 183 | 195 |
| 60 KB of a TLS handshake | 326 | 341 |

## What remains

A TLS handshake is bounded only by the library's 64 KiB, the 10 s and the 8,192 connections. A lower cap on the socket was rejected, since a sound caller's first record may be read with the handshake's end.
