# Padded reads got other tokens' reads shed

## How it showed

By reading [the lines for reads](reads-get-writes-shed.md), and then in a unit test. Beside one token's reads of 64 KiB, 240 of another's 1,200 got through. An SDK begins a cancellation with a read.

## Cause

Tokens take turns by the call, and only the replica refused a read of over 512 bytes. So one turn could fill a frame, and sixteen reads could fill the gateway's room for all reads.

## Fix

The gateway refuses such a read itself, so that all reads are of much the same size.

## Test

`padded_reads_take_neither_the_turns_nor_the_room_of_another_tokens` fails without the check. It was not shown on real processes, and nobody else has tried to break it.

Two tests beside it made their floods of padded reads, and now use reads of 512 bytes. `calls_hold_only_so_much…` fills the same 64 MiB and 256 MiB. `a_flood_of_reads_sheds_no_write…` still sends three frames' worth
for each frame, now demands that the refusal is `overloaded`, and still fails if tokens share a line.

## Cost

A read whose key is far too long is `too_large` even during an outage.

## Attack

Read. The longest key that can be read is 271 bytes, so a read fits with its lineage. A key of about 500 bytes or more gets `too_large`, where a shorter one that is too long gets `invalid`. The two changed tests are as strict as before.
