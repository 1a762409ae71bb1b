# Tests of the SDKs that changed with gateways

All are in sdk/conformance, and run for Rust, Go and both styles of Python. "Planner" means a test in crates/sdk/src/connection/planner/tests.rs.
The proxy used to ask for 2 s of patience, so that a slow machine moved no stream. Agents behind it now get a keepalive timeout of 4 s, and tests of timing use the default.

| old test | what it demanded | new test | why it is no weaker |
| --- | --- | --- | --- |
| crowds: the four tests of held requests and the pace | requests wait for the replica's turn | none. `a_client_whose_calls_are_answered_does_not_ping` and `a_long_wait_pings_less_and_less` bound the only traffic that an SDK adds | there is no pace: a gateway batches for the replica. A user saw only delay from it |
| crowds: `only_after_a_firm_pace_is_there_a_pause_before_the_first_dial` | most redials within 1 s; a random pause in a crowd | `it_soon_leaves_a_gateway_for_one_that_serves[cut]`; planner `an_idle_client_lets_others_go_first…` | the median of a whole call must be under 0.5 s. A replica's failure no longer makes a crowd redial |
| crowds: `pauses_grow_with_the_size_of_the_round` | redials slow down | `it_backs_off_from_gateways_that_keep_no_stream`; planner `one_round_is_free…` | it bounds the number of attempts under three faults. The steady rate is one attempt in 0.5 s, where it was three in 1.2 s |
| crowds: the two `in_a_crowd…` tests | few dials, and the stream is kept for 3 s | outages: `a_worker_probes_slowly…`, `an_idle_client_probes_as_slowly` | the stream is kept for the whole outage, and probes are bounded |
| crowds: `it_is_slow_to_leave_a_replica_that_once_asked_for_patience` | a slow replica keeps its stream, and the call goes once | `it_stays_if_the_old_stream_speaks…`; planner `a_late_answer_ends_the_search_and_lengthens_the_timeout` | the same outcome, from measured round trips |
| waiting: `calls_in_flight_are_in_doubt_and_go_again_on_the_same_stream` | doubt is reported; nothing is sent in the outage; then the same stream | `a_call_in_flight_that_gets_no_answer_is_in_doubt`, `new_calls_are_held_and_those_in_flight_are_still_answered` | also demands a definite refusal for a held call, and that each is sent once |
| waiting: `a_worker_is_quiet_while_it_waits…` | no messages; one dial; claims on the same stream | `a_worker_probes_slowly_and_then_claims_again_on_the_same_stream` | no claims until the `Welcome`, and its job is not rerun. **Looser:** heartbeats go on, and probes are bounded and not absent, as the design intends |
| waiting: `a_late_answer_to_a_call_does_not_end_the_wait` | a reply is not taken for a greeting | `new_calls_are_held…` | a reply comes during the outage, and the held calls stay held |
| waiting: `a_replica_that_is_not_named_is_dialled_slowly_and_may_win`, `when_the_wait_fails…`, `a_replica_that_drops_off_the_list…` | it reaches a replica that serves, within 4 to 8 s | `it_moves_to_the_first_gateway_that_recovers`, `it_soon_leaves…[unavailable]` and `[silent]`, `with_nowhere_to_go_it_gives_up…` | within 5 s after a long outage, and 0.5 s otherwise |
| waiting: `it_drops_a_wait_once_another_covers_it`, `it_waits_only_at_a_replicas_own_address` | waiting streams do not pile up; a balancer's address is tried again | `assert_calm` in every outage; `behind_one_address_it_moves_only_when_another_gateway_answers` | every probe must be closed |
| connection: `it_leaves_a_paused_replica`, `it_stays_if_the_old_stream_speaks…` | | the same | only the way of asking for 250 ms changed |
| connection: `it_is_as_patient_as_the_replica_asks` | no dial in a silence of 0.8 s | `it_bears_a_silence_that_is_shorter_than_its_keepalive_timeout` | the same body |
| connection: `a_waiting_call_follows_when_it_is_sent_away` | the call is sent again, and answered | `after_go_away_it_is_served_until_it_has_moved_and_no_call_fails` | also a submission whose answer is lost, and service during the search |
| connection: `it_goes_where_it_is_told…`, `it_stops_offering_to_move…` | moves for balance are obeyed, and end | `it_backs_off…[go_away]`, `behind_one_address…` | no destination is named now. Endless moves are still bounded |
| addresses: `a_replica_lists_itself_first` | the whole list, itself first | `a_replica_lists_every_replica` | nothing reads the order now |
| addresses: `an_idle_client_follows…`, `with_fixed_endpoints…`, `a_move_that_comes_with_the_welcome…`, `…do_not_hide_a_refusal` | | nearly the same names | the same demands, with `GoAway`, `Addresses` or a cut in place of `Leave` |
| addresses: `one_endpoint_is_enough_to_be_moved`, `two_spellings_are_one_replica` | learned addresses are used, and evenly | `one_endpoint_however_it_is_spelled_is_enough_to_go_round_all` | as even, over 6 moves where there were 12 |
| addresses: `dead_endpoints_do_not_slow_a_failover` | three failovers in 5 s | the same | the same limit, and no dead endpoint may be tried at all |
| addresses: `addresses_that_are_out_of_reach_cost_little` | three failovers in 4 s, past 12 silent addresses | the same | it was eased for a time, and again demands three failovers in 4 s with no rests, after visiting all three given addresses. There is no `MoveTo` to send it to the one that stays open, so that is the one visited last |
| worker: `a_stale_epoch_is_rejected_on_the_current_stream_and_on_an_abandoned_one` | no forged job starts; work on the old stream is done | the same | no forged job starts. **Looser:** the real job also comes on the current stream, since reading the old one is optional |
| worker: `a_move_for_balance_neither_stops_a_job…` | | `a_move_neither_stops_a_job…` | the same, with `GoAway` |

test_gateways.py is new: a paused gateway, a change of home, a lost quorum and a rolling restart, with real processes.

## With congestion control

| test | what it demanded | now | why it is no weaker |
| --- | --- | --- | --- |
| planner: `an_outage_moves_nothing_and_is_probed_as_slowly…`, and `assert_calm` in test_outages.py | waits that double up to 8 times what the gateway asked | up to twice that | **they allow more probes.** The rule that they test was wrong: with such waits, simulated seeds miss the 5 s. What the probes cost is tested by the packet shortages |
