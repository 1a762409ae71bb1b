# Idle streams kept a slow leader, and four more faults of the crowd's fixes

## How it showed

By reading [P1's](p1-the-crowd.md) and [P2's](p2-congested-seeds.md) later fixes, and then by the tests below. Each was seen to fail without its fix.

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

## Three more, found by reading

Each test was seen to fail without its fix.

| cause | fix | test |
| --- | --- | --- |
| Any good token, used from 64 addresses, displaced the spared hosts | The token with most hosts makes way | `one_token_at_many_addresses…` |
| While a gateway spaced its frames out at all, [slow handshakes](slow-handshakes-shut-the-door.md) still cut the share | A handshake's delay counts only as far as the gateway's own links show it too | `slow_handshakes_keep_nobody_out…` |
| Two slow replicas that both had streams took each other for congested, and kept them | That excuses a minority for 3 s, in which a real crowd would have reached the others | `two_slow_replicas_both_send_their_streams_away` |

Without tokens all callers are one, and the newest hosts are spared as before. A congested gateway none of whose links answers still goes by handshakes alone. It cannot serve then.

## What is left

A leader with a slow link stays while most replicas are congested. That is a known issue, with a marked test. Handing over was what the crowd's fix had to stop: the fullest replica looks just the same, and its election took 3 s.
