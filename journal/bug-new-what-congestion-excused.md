# Idle streams kept a slow leader, and four more faults of the crowd's fixes

## How it showed

By reading [P1's](bug-p1-the-crowd.md) and [P2's](bug-p2-congested-seeds.md) later fixes, and then by the tests below. Each was seen to fail without its fix.

## Cause, fix and test

| cause | fix | test |
| --- | --- | --- |
| A slow leader stayed if its own gateway and any other were congested. A slow link passes for congestion with seven idle streams, so a second slow replica or one congested gateway was enough | Most replicas' embedded gateways must be congested, which a slow minority cannot bring about | `idle_streams_do_not_keep_a_slow_leader…`, two of them |
| A shard or worker that arrived in an outage passed for a client, and was welcomed last: 1.66 s late behind 600 clients | Streams that have never been welcomed go first | `a_shard_that_arrives_in_an_outage…` |
| A congested replica that became the only voter had no peer to measure by, and spaced its frames out for good | Its delay counts as none | `the_spacing_ends_on_a_replica_that_has_become_the_only_one` |
| A stream that stayed after a drain never had its frames spaced out again | That ends with the drain | `a_stream_that_stays_after_a_drain…` |
| Any request got its host spared by the doorman. Strangers at 64 addresses could take every place from operators and gateways | Hosts that have shown no good token have eight places, and displace no other | `strangers_have_few_places…` |

Welcoming the *newest* newcomer first made one stream move after 5 s in `gateways_that_are_short_of_packets_carry_their_load…`, in one seed of 16. That move was not traced. Oldest first gives the same figures as before in all 16.

## Cost

Replicas' heartbeats have one more field. A leader that shares a crowd with only a minority hands over again. The crowd was not run on this change.

## What is left, by reading

- The doorman's tables are bounded, at 64 hosts and 1,024 networks. Its share rises to all within 5 s once the dials or the congestion have gone.
- Any good token, used from 64 addresses, can still displace the spared hosts. They are then treated as everybody else.
- While a gateway spaces its frames out at all, [slow handshakes](bug-new-slow-handshakes-shut-the-door.md) can still cut the share.
- Two slow replicas that both have streams take each other for congested, and do not send them away.

## Attack

By reading only, and nothing was found. "Most replicas" means most of those that the leader is in touch with, voters or not. So with two of five down, two slow replicas that have streams do keep a slow leader, but then every majority has both.
