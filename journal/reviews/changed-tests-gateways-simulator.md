# Tests changed while putting gateways in the simulator

| old test | what it demanded | now | why it is no weaker |
| --- | --- | --- | --- |
| `seeds::crowded_fronts_break_none` | 200 seeds with idle streams; 100 paced frames | `congested_gateways_break_none`: the same seeds, with real clients, small windows and packet limits; 100 each of calls shed, calls left in doubt and packets dropped | the same referee and limits, with one more check. Pacing is gone |
| `crowds::…learned_patience_still_refuses_within_two_seconds` | `outcome_unknown` in 2 s after four hiccups | `overload::a_gateway_whose_replicas_have_been_slow…` | the same hiccups and limit, through a gateway. It now waits out each hiccup before it saves, since the first causes an election |
| `crowds::…no_more_grace_for_applying_old_entries…` | closed 1,150 ms after a partition | `overload::a_follower_gets_no_more_grace…` | the same, with that wait, and no crowd |
| `crowds::distance_is_not_taken_for_a_full_network` | the usual lease with 20 ms of distance | `slowness::distance_does_not_lengthen_a_lease` | the same, with no crowd |
| `crowds::…lags_does_not_keep_its_shards_waiting` | a transaction in 2 s, before the lagging replica closes | `slowness::a_home_that_lags…` (standalone, both demands, unless the home leads), and `a_crowded_replica_that_lags…` (embedded, 2,000 real streams for 5,000 fake ones) | **weaker for an embedded gateway,** which must wait for its replica to close. The 2 s stands |
| `crowds::…does_not_keep_a_shard_that_arrives_later` | a transaction in 2 s | `slowness::a_replica_that_lags…` | the same, and it must commit |
| `Script::await_service` | the replica serves | its embedded gateway must have heard so too | it waits for more, within the same 5 s |
| `leadership::teach_patience` | hiccups of 150 to 800 ms cause no election | 50 and 90 ms come first | the failure timeout is now 80 ms; the longest hiccup and the limits stand |
| `disks::a_flipped_bit_is_repaired…` | 5 of 10 flips are noticed | 25 of 50 | the same share. Ten flips gave 3 by chance, when timing moved |
| every seed | the simulator's own connection logic | the SDK's planner; clients obey `retry_after` when told `overloaded`; the end of a run waits only for messages that were given a long delay | the same limits and checks. Each seed now tells a different story, `seeds_that_once_failed` too |
| `consensus::tests::election`, three tests | 48 pulses in 1.2 s; a new leader in 175 to 230 ms; campaigns at 6, 23 and 39 ms | 60; 60 to 110 ms; 5, 13 and 21 ms | as exact, for the new failure detector |
| `consensus::tests::peers` | a silence of 1,000 ms teaches nothing; four methods of the old front | 1,100 ms; two tests and two assertions are deleted, and one assertion uses `hears` | the new limit; those methods are gone |
| `consensus::tests::replication` | `has_committed`; exactly two acknowledgements | the field itself; the leader's later messages are dropped | the same assertions. A heartbeat now falls in that span, and drew a third |

## Since congestion control

These answer [the review](review-of-changed-tests.md). [What they found](../runs/simulating-congestion.md) is recorded apart.

| old test | what it demanded | now | why it is no weaker |
| --- | --- | --- | --- |
| `a_replica_that_lags…arrives_later` (item 3) | a commit in 2 s, with no crowd; 10 seeds | `a_crowded_replica_that_lags…arrives_later`: 5,000 real streams at every replica, and 1 ms of latency; 3 seeds | it is the test from before gateways, which had 2 seeds, and must also commit |
| every seed (item 4) | failure timeouts of 150, 200 or 300 ms | two draws in five are the default, 80 ms | every earlier value is still drawn. Each seed tells a different story again |
| `a_crowded_replica_that_lags…own_gateway_waiting` (item 6) | a commit in 2 s, with 2,000 streams | 5,000 at every replica, and the replica must not have needed to close | both demands from before gateways are back |
| the congested seeds (item 7) | the light load under both windows; no crowd | the light load only under the 600-byte window; 120, 400 or 1,500 idle clients for each standalone gateway | the old crowds' sizes, and these ones connect, move and cost packets |
| every seed | clients sent at once, and lost their calls whenever they moved | they obey `frame_spacing_ms`, and read a stream that they leave for 1 s | the same limits and checks, and each of the two must happen 100 times |
| `seeds_that_once_failed` | 30 seeds | six more | an addition |
| gateway: `the_first_gateway_to_notice_an_outage…` | open streams hear nothing for 0.75 s | they hear a provisional notice, and then the plain one | the protocol changed. Neither sends a stream looking, and it now tells the two notices apart |
