# S12: a stranger's handshakes stopped service on open streams

## How it showed

One ClientHello, replayed 3,000 times a second, got open streams a false `no_quorum`, and gaps of 4 to 9 s.

## Cause

Up to 8,192 handshakes queued on the threads that also run the gateway's tick and its links.

## Fix

Handshakes have threads of their own, half as many as there are cores and at most four, at ordinary priority. A connection's place goes with its socket, so a backlog there cannot use up the files.

## Test

`handshakes_are_not_done_on_the_threads_that_serve_streams` in `crates/cli/tests/e2e/security/hoarding.rs` failed on the binary from before the fix. In the original case, run once on three cores, no write was refused or late.

## Cost

Handshakes give way to other work, so a crowd connects more slowly to a busy machine; not measured. Requests with bad tokens are still judged on the serving threads.

## Attack

A stranger's calls were bounded only in HTTP/2. With forged tokens pipelined on 600 HTTP/1 connections, an open stream made 15 writes in 6 s, where it had made 55. Those calls now count too, and it made 55; the machine was less busy in that run.
`a_stranger_cannot_have_bad_tokens_judged_without_end_over_http_1` failed before that. Tokens are still judged on the serving threads.

The original case holds.
