# A long greeting in pieces was never taken

## How it showed

By reading [H13's second fix](bug-h13-large-frames-on-thin-links.md#the-second-fix), and then in a unit test. It was not run on a cluster.

## Cause

A greeting lists up to 256 addresses of 260 bytes, so it can pass 16 KiB. It was then cut like any other frame. An SDK judges an attempt by its first frame, and a piece has no greeting.
So a connection that had once met silence could never have opened another stream.

## Fix

A stream's first frame is never cut.

## Test

`every_large_frame_but_the_greeting_comes_in_pieces`, which failed before.

## Cost

None.
