# Sorting the admission queue made a flood take more memory

## How it showed

`streams_that_read_no_answers_hold_little_more_than_they_sent` failed in CI, with 156 MiB against its 150. Alone, it failed 10 of 16 runs.

## Cause

When a queue had stood for 0.25 s, its calls were copied into the lines for reads and writes, and both buffers were kept. The test had little margin before that, and its figure varies by 25 MiB, since the allocator takes huge pages.

## Fix

Waiting calls are boxed, so they are not copied. That was not enough. So an unread refusal no longer takes the room of the largest reply.

| | runs | MiB |
| --- | --: | --- |
| e58a434 | 12 | 120 to 138 |
| with the lines | 28 | 136 to 165 |
| with boxed calls | 24 | 128 to 154 |
| and smaller refusals | 36 | 100 to 127 |

## Test

The same test, unchanged.

## Cost

One more allocation for each call and each answer, which was not measured.

## Attack

By reading only. Replies keep their ids, their order and the bytes that they count as, and no call changes its line. Nothing was found.
