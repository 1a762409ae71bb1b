# T4: fixes with no test, and modules that were never mutated

## How it showed

On e58a434, the tests of the core, the gateway, the SDK and the simulator all passed with most of the code below undone at once.

## Cause

The fixes came from reviews, such as [that of congestion control](../reviews/review-of-congestion-control.md), and were checked by reading.

## Fix and test

Each test was run with the code in the first column switched off, and failed. Two were there already, and are marked. No bug was found in the code.

| what | test |
| --- | --- |
| **Safety:** a stream that was left answers no later call | `a_stream_answers_only_the_calls_that_were_sent_on_it`, from [W15](w15-streams-that-were-left.md) |
| Two jobs of one transaction with one digest are refused | `two_jobs_whose_keys_share_a_digest_are_refused`, as before. No real pair is known for [the longer digests](w6-two-keys-with-one-digest.md) |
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

### The eight that were left

All eight now fall to a test. The code was right in each case.

| mutant | what it would do | test |
| --- | --- | --- |
| The replay does not write the tail again | After a failed sync, a segment is only in the page cache. A power cut then breaks the log | `no_power_cut_harms_a_log_that_was_recovered_after_a_kill_or_a_failed_sync` |
| It does not sync the tail, or the directory | The new segment can be durable before the one that it follows | the same |
| It trims segments that it replayed | After a second crash the witness's mark is gone, and a sound disk is stale | `a_start_trims_no_segment_that_the_next_needs_to_find_the_witnesses_mark` |
| The handler gives an expired record, or `not_found` for `key_expired` | The answer depends on who has swept, or says that the key never ran | `a_key_that_has_expired_gets_one_answer_whether_or_not_its_record_has_been_swept` |
| A waiting cancellation gets the state so far | Its caller takes the job for ended | `a_cancellation_that_waits_for_a_transaction_never_succeeds_with_the_state_so_far` |
| Doubt outlasts its epoch | A refusal becomes `outcome_unknown` | `a_call_that_was_sent_only_in_an_epoch_that_is_over_is_no_longer_in_doubt` |

The first test has a disk with a page cache. It kills the process, or fails the operation, at every step. It then restarts the process, and cuts the power at every step of that, with each unsynced name kept or lost.
It was also run once with a second death in the first 32 steps of the restart, and with some or all unsynced writes reaching the disk. That passed, and takes 19 s, so it is not kept.

### Code that had never been mutated

62 more were planted. Those in Rust were judged by the storage crate's own tests. Those in the SDKs were judged by the conformance tests of shards, workers and restores that apply, and by Go's ledger tests.

| | planted | survived | after new tests |
| --- | --: | --: | --: |
| `recovery.rs` | 19 | 6 | 0 |
| `witness.rs` | 6 | 1 | 0 |
| the key store's history | 5 | 1 | 1 |
| the Go SDK's fence, claims, ledger and docket | 21 | 7 | 0 |
| the Python SDK's fence, claims and docket | 11 | 3 | 0 |

No bug was found. The worst survivors forgot a vote when a snapshot had the same term, formatted a log that was in use, let a fence fall, and started a dispatch twice.
The last makes a milestone's sequence number one too high. Two too high is caught, so the engine probably skips a number between one write of records and the next. That was not shown.

## Cost

None.

## Not done

`scripts/mutants`, which tries every line, has still not been run on those modules. Nothing was planted in `replica`. [The 26 survivors](../runs/mutation-testing.md) elsewhere were left as they are.
