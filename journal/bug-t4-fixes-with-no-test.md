# T4: fixes with no test, and modules that were never mutated

## How it showed

On e58a434, the tests of the core, the gateway, the SDK and the simulator all passed with most of the code below undone at once.

## Cause

The fixes came from reviews, such as [that of congestion control](review-of-congestion-control.md), and were checked by reading.

## Fix and test

Each test was run with the code in the first column switched off, and failed. Two were there already, and are marked. No bug was found in the code.

| what | test |
| --- | --- |
| **Safety:** a stream that was left answers no later call | `a_stream_answers_only_the_calls_that_were_sent_on_it`, from [W15](bug-w15-streams-that-were-left.md) |
| Two jobs of one transaction with one digest are refused | `two_jobs_whose_keys_share_a_digest_are_refused`, as before. No real pair is known for [the longer digests](bug-w6-two-keys-with-one-digest.md) |
| A backup has no key from beyond its snapshot, and its horizon covers all that were swept | `a_backup_from_a_store_that_is_ahead_and_sweeping…` |
| The log's time moves with a new leader | `the_logs_time_moves_with_a_new_leader…` |
| The least delay ages, in a gateway and in a replica | `a_route_that_has_become_longer…`, two of them |
| A false `applied_index` is forgotten | `an_index_that_was_reported_falsely…` |
| A gateway that has stopped holds nothing back | `a_congested_gateway_holds_no_answer_back…` |
| A ping does not wait for the spacing, in the Rust SDK | `a_ping_does_not_wait_for_the_spacing` |
| Congestion is judged by the second best link, or by an embedded gateway's replica | `one_quick_link_hides_no_congestion…`, `an_embedded_gateway_takes_its_replicas_word…` |
| `try_first`, in the gateway and in the Rust SDK | `streams_that_are_sent_away_are_dealt_out…`, `after_go_away_it_begins_with…` |
| Long reports are split, and attaching is paced | `a_long_report_is_split…`, `workers_with_very_many_jobs…` |
| A silent transfer is probed | `a_link_that_only_listens_probes_for_its_peer` |

The last reads the socket's options, and cuts no link. The backup's test puts the key store in the state that a fetch leaves it in, and runs no fetch.

## Mutants planted by hand

We chose 64 conditions and statements that bear on safety, and switched each off in turn. They were judged by their own crate's tests of that module alone, so the simulator may have caught some that survived.

| | planted | survived | after new tests |
| --- | --: | --: | --: |
| the handler: refused or unknown, duplicates, cancellations | 15 | 9 | 4 |
| the gateway: a refusal only if no copy can take effect | 6 | 6 | 0 |
| the Rust SDK's fence, ledger and docket | 25 | 11 | 0 |
| the log's replay | 18 | 7 | 4 |

Five more of the handler's fell to `an_outage_refuses_a_call_only_if_it_can_have_had_no_effect`, which was written first. No bug was found in the code here either.

| the 8 survivors | |
| --- | --- |
| 3 in the handler: an expired record is given, `not_found` in place of `key_expired`, and a waiting cancellation gets the state so far | The handler's tests have no clock that moves, and no pinned attempt. |
| 1 in the outbox: doubt outlasts its epoch | It only turns a refusal into `outcome_unknown`. |
| 3 in the replay: the tail is not written again, or it or the directory is not synced | Not examined. The first matters only after a failed sync. |
| 1 in the replay: segments that were replayed are trimmed | Not examined. |

## Cost

None.

## Not done

`scripts/mutants`, which tries every line, has still not been run on those modules. Nothing was planted in `replica`, in `recovery.rs`, or in the Go and Python SDKs. [The 26 survivors](mutation-testing.md) elsewhere were left as they are.
