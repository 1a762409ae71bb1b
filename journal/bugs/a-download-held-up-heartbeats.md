# A slow download held up a Python worker's heartbeats

## How it showed

In the promise check's `largest_payload_on_a_thin_link`, a Python worker now and then lost its lease. Traces of two such runs had it on one stream for 5.5 s, downloading its job, which was followed at once by `expired`.

## Cause

The gateway's HTTP/2 library reads no further frame until it has queued its answer to a `PING` or `SETTINGS`, and it cannot do that in the middle of writing a frame.
Python's gRPC sends those to measure the link as soon as data flows, and allows frames of megabytes. So the heartbeats lay unread for the whole job. This was read from the library's code; only the cure was tried.

## Fix

Python asks for frames of 16 KiB, which is HTTP/2's default, and uses a fixed window of 4 MiB, as Rust does. protocol.md tells other SDKs.

## Test

`test_heartbeats_are_read_during_a_download_that_outlasts_the_lease` in `sdk/conformance/test_search.py`. Before, the job ended `lost` for both kinds of Python worker. Rust and Go passed.

## Cost

Python's window no longer grows beyond 4 MiB. The effect on its speed was not measured.
