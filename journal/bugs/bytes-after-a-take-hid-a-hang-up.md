# Bytes after a take's body hid that its caller had gone

Found by a model testing the HTTP interface.

## How it showed

A worker sent a CRLF after its take's body, and later closed the connection. An at-most-once job that was saved 2 s after that went to the take, and was `lost`. A pipelined request does the same.

## Cause

Hyper looks for the end of an HTTP/1 connection's input only while its buffer is empty.

## Fix

At its first take, a connection's socket joins an epoll set that asks only for hang-ups, and a take ends when its socket has one.

Tokio can wait for that too, but only on a socket that it is lent, and hyper has this one. A duplicate of each descriptor would halve the number of connections. Skipping the CRLF would leave the pipelined case.

Other calls are left as they were. They end with their waits and cost nothing, and a client that pipelines writes and then shuts its side down still gets its answers.

## Cost

One system call for each such connection.

## Test

`bytes_after_a_take_do_not_hide_that_its_caller_has_gone`, in `crates/cli/tests/e2e/http_workers.rs`.
