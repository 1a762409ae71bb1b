# A crowd passed the limit on embedded streams

## How it showed

`crowd_at_the_limit` brings 2,100 streams in 2 s to five replicas that may each send 2,000 packets a second. About 1,930 got in, against a limit of 1,024, and most refusals took over 2 s.

## Cause

[We had guessed](../runs/checks-after-the-shelf.md#why-the-limit-leaks) that late reports let each replica give away the same room. The record showed that this was the small part: 1.6 s in, 1,020 of the crowd were being served, and that did not change until the first fault.

The rest had not been refused. A newcomer stopped only once all five replicas had said no, which is 5,400 dials. Those filled the networks, so the replicas ignored dials, and the newcomers backed off for 8 s or more.
When they came again a replica was down, and nobody is refused then.

## Fix

| change | why |
| --- | --- |
| A refusal can say that it `holds_everywhere`, and every SDK stops at the first that does | one dial for each newcomer, not five. It is not said while a standalone gateway is linked, since that may be among the caller's endpoints |
| A replica at the limit ignores no dial, short of an overflow | whoever is refused stops, and whoever is ignored comes again |
| While the others' counts are rising, a replica uses only its own share. Further newcomers wait for their greeting until it knows more | with the first change, a refusal has to be right |
| `Hello.is_newcomer` | naming the cluster had stood for "welcomed before", and the guide has operators export that name. Short commands say false, so an operator can still list jobs at the limit |

They were not run one at a time. Two options were not built. A fixed share with no reports would refuse the 206th client of a fleet that has one address.
A passing refusal beyond the share would bring more dials just when packets are shortest.

## Test

Seed 7505, one run each, on six cores of a busy machine. The check's own client was changed to heed `holds_everywhere`, as the protocol now asks.

| | let in | refused | refusals over 2 s | slowest | searches over 5 s |
| --- | --: | --: | --: | --: | --: |
| before | 1,928 | 148 | 127 | 13.6 s | 1,243 |
| after, in a debug build | 948 | 1,152 | 0 | 1.36 s | 0 |

The machines' shards, workers and probes have streams too. The second run kept every promise, but failed the check's own condition that most of each replica's packets wait: on two, 46 and 49% did.

## What stays

The SDKs of 0.1.0 dial every endpoint before they stop, so a crowd of those can still be late enough to get in during a fault.
