# A long greeting in pieces was never taken

## How it showed

By reading [H13's second fix](h13-large-frames-on-thin-links.md#the-second-fix), and then in a unit test. It was not run on a cluster.

## Cause

A greeting lists up to 256 addresses of 260 bytes, so it can pass 16 KiB. It was then cut like any other frame. An SDK judges an attempt by its first frame, and a piece has no greeting.
So a connection that had once met silence could never have opened another stream.

## Fix

A stream's first frame is never cut.

## Test

`every_large_frame_but_the_greeting_comes_in_pieces`, which failed before.

## Cost

None.

## Attack

By reading only. Nothing was broken.

- The greeting is the first frame unless the `Hello` itself arrives in parts over 50 ms, which brings an empty frame first. No SDK splits it, and one that met this would only make another attempt.
- The longest greeting is 67 KB, well within the 8 MiB that an SDK accepts. On a link too thin to carry it in 2 s, a straggler has 16 s.
- Each SDK keeps a stream's pieces with that stream, and `test_pieces.py` would notice if they were joined with the next one's.
