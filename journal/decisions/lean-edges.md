# What the replicas' loops cost, and how little of it would go

## The problem

At 225,000 operations a second (row A), the replicas' loops took 23 µs for each, and the SDK with the lab 25 more. The aim was half. **It was missed: they are 5 to 7% cheaper.**

The machine was busy throughout, with a load average of 60 to 130 on 32 cores. A full-size run was overloaded, and showed nothing. So these runs have a fifth of row A on one replica, which gives its loops the same load as each of five has.
Variants took turns each 1.3 s within one run, or ran at the same time. Builds were `--release`, without LTO. Take the ratios from here, and not the figures.

## Where the time goes

One loop, 21.7 µs an operation, from stacks. An operation is about 2.3 items each way: the call, and its shards' or its worker's messages.

| stage | % | |
| --- | --: | --- |
| sockets and HTTP/2 | 31 | 0.6 segments, at about 10 µs each. The kernel has 21, of which waking the receiver is 6 |
| checking a request | 22 | scanning 3, decoding 5, fingerprints 6 |
| the gateway's rules | 21 | its outline of a request 3, tables 4, copies and allocations 4 |
| the handler | 15 | writing the parcel 3 |
| encoding replies | 5 | |
| stepping consensus, and the runtime | 6 | |

Across those, `memmove` has 10% and the allocator 7%, and no caller of either has more than 1.2%. **The floor of 3.4 µs counts only sends.** Checking and the handler, which no relay can avoid, are 8 µs as they stand.

## Wrong guesses

- **That items cost most in crossing between loops.** One loop for everything took 21.4 µs, two 22.2, three 23.8, and the scaler's own choice 22.8.
  With two, moving the link's three tasks to the first loop gave 22.0, and moving only decoding and encoding there gave 21.7. Neither was kept.
- **That the embedded gateway and the handler encode twice.** They do not: a request is decoded once, and a reply is encoded once. Only the outline is read twice, for 1.4%.

## Gathering

| | loops, µs | clients, µs | segments | p50 until decided, ms |
| --- | --: | --: | --: | --: |
| before | 24.0 | 13.9 | 0.67 | 13 to 21 |
| **clients leave 2 ms between frames** | **22.7** | **11.5** | 0.52 | 14 to 23 |
| the link's frames and parcels 2 ms apart, and not 1 | 23.7 | 13.1 | 0.72 | 15 to 20 |
| both | 22.2 | 11.0 | 0.48 | 18 to 21 |
| both, and replies held for 4 ms | 21.8 | 11.9 | 0.43 | 19 to 23 |
| the same for shards too | 22.0 | 11.8 | 0.45 | 19 to 28 |
| both, and loops that poll every 2 ms | 18.7 | 10.7 | 0.43 | 27 to 59 |

The first was kept. It uses `frame_spacing_ms`, which released SDKs already obey. A gateway asks for it from about 60,000 replies a second, and only with eight streams or more, so a lone caller and an idle cluster never meet it.
Its cost falls on callers that keep a fixed number of calls open on a busy gateway: about a millisecond more for each. That was not timed.
The last row saves a fifth, but doubles the wait, since each hop between loops then waits for a poll. A loop that is full makes such batches by itself.

With [the bypass](the-wide-fleets-packets.md) too, beside e667d5a4 at the same time, in two rounds: loops 20.8 and 21.9 µs against 22.5 and 23.2, and clients 10.7 and 11.2 against 12.1 and 12.3. Shards and workers did not change.
The clients' gain is the product's, since the lab's code is unchanged.

## What is left

- Fewer items. Over half are participants', with 1.4 prepares in a message. Only the applier can merge those.
- One pass from a request's bytes to its command in the parcel, with no generated types between. It would replace scanning, decoding and several moves, about a seventh, and repeat every check by hand.
- A dozen trims of about 1% each, which this machine could not have told from noise: the second outline, the set of each stream's calls, smaller requests, and the copy of a call on arrival.
