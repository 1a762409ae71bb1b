# A stranger's slow handshakes shut out new connections

## How it showed

By reading [P1's fix](p1-the-crowd.md), and then by trying. With about 540 late handshakes a second from one address, none of 20 other dials was answered within 0.2 s, on an idle network. It takes no token.

## Cause

`doorman.rs` judges this machine's queue by how long handshakes take, and the caller decides that. Each turn with only slow handshakes cuts the share that is let in, and honest dials are too few to raise it.

## Fix

The share is cut only while the gateway spaces its frames out. It does that for delay on its own links, which callers cannot fake.

## Test

`regressions/cases/slow_handshakes_shut_the_door.py`, which failed before.

## Cost

A gateway that has no streams yet, or only one replica, may not measure any congestion, and then answers every dial.
