# Which test passes each bound

On 2027-01-09 a model went through [the bounds](../../docs/reference/bounds.md), and matched each to a test, mostly by the test's name. **New** ones were written where there was none.

Those on real processes cap the growth of a node's peak memory, where memory is at stake. The rest run one part by itself, which is exact and quick, but shows neither a process's memory nor how soon the refusal comes.

| bound | on | the test's name begins |
| --- | --- | --- |
| workers, their lists, shards, queues | the state | `there_are_only_so_many_`, `workers_can_list_only`, `only_so_many_queues_can_have_limits` |
| pollers, takes | the state | **new:** `one_name_polls_only`, `a_worker_that_holds_every_place` |
| schedules | the core | `the_most_schedules` |
| a report of trouble | processes | **new:** `a_long_report_of_trouble` |
| transactions, jobs, listed parts | the state | `dead_shards_leave_room`, `unserved_queues_leave_room`, `a_token_for_many_names_can_list` |
| time to show who it is, or to send | processes | `slow_senders_are_cut_off`, `a_stream_whose_frame_trickles` |
| strangers' connections, calls and bytes | processes | `strangers_`, `what_strangers_have_sent`, `probes_with_many_headers` |
| known callers' connections | processes | `a_token_that_holds_every_connection`, `one_token_uses_up_the_connections` |
| the peer port's connections and frames | its sockets | `only_so_many_replicas`, `a_frame_that_is_too_long` |
| headers, and calls on a connection | processes | `a_connection_has_only_so_many_calls` |
| bodies, frames, a read, a take | processes | **new:** `a_grpc_message_that_is_too_long`, `reads_takes_and_listings`, `a_gateway_passes_on_only_small` |
| lists in a request | processes | `no_list_of_empty_entries`, `a_json_body_takes_little` |
| disk reads, backups, retries, histories, the status, lists | both | `a_viewers_listings`, `a_replica_gives_one_backup`, `calls_that_hold_a_record`, `a_search_through_many_records`, `workers_that_share_a_long_list`, `reading_one_queue` |
| open calls and unsent answers | processes | `open_streams_are_counted`, `connections_whose_frames_wait`, `answers_that_are_not_read` |
| a gateway's calls and its line | the gateway | `calls_hold_only_so_much`, `a_token_that_offers_far_too_much` |
| its unread replies, participants and their messages, departures, digests | the gateway | `many_streams_that_read_nothing`, `the_token_that_has_most`, `a_new_home_is_told_of_only`, `a_key_keeps_its_first_lineage` |
| a replica's calls, waits, takes, look-ups and reports | the core | `callers_that_hang_up`, `calls_that_only_wait`, `takes_that_wait`, `a_submissions_look_up`, `no_flood_of_a_participants` |
| records that await the key store | the core | in `crates/core/src/replica/tests.rs`, for their bytes. None passes their number |
| a token's share of the key store, the window, links, unread answers | processes | `a_token_that_repeats_the_key`, `calls_far_beyond_the_window`, `a_gateways_token_has_only`, `a_link_that_` |
| answers being built, work on its way, participants on links | the core, the server | `the_answers_to_many_reads`, `a_worker_is_sent_a_page`, `each_link_has_room` |
| digests after a restore | the server | **new:** `a_report_that_would_pass_the_bound` |
