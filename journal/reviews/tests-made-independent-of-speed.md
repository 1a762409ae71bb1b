# Are nine changed tests as strict as they were?

Checked by a model that wrote none of the changes: 069d7938, 5a4dc0c5, and the simulator's parts of ac5d6441 and 4f556cba. Unless a run is named, the verdict is from reading.

| test | verdict |
| --- | --- |
| `cut_off_worker_replaces_its_successor` | As strict. It waits for what it slept for |
| `test_calls_that_wait_for_a_full_queue_leave_a_token_for_newer_ones` | As strict. The budget is spent at least as far, and the assertion is unchanged |
| `test_it_soon_leaves_a_gateway_for_one_that_serves` | Stricter while a round trip takes under 16 ms, and looser beyond. An SDK that slowed every call would raise its own limit, but a pause in moving is still caught. Kept |
| `retiring_a_ca_cuts_a_gateway_off` | As strict for a refusal that comes every time: a65b1ea3 fails it. **Looser for a rare one,** which is excused if any call of that step took over 0.1 s, even `gavel certs` or the refused call itself. Kept, since a pass needs a whole replacement with no refusal, under denser calls |
| `relay_misses_rows_of_a_dump` | **Eased,** from 5 s to 30, though a65b1ea3 still failed it. Put back: its four waits took at most 0.14 s beside the full suite |
| `passing_read_error_cuts_the_only_log`, `passing_read_errors_stop_a_group` | **Eased,** from 8 and 10 s to 30, with no failure on record, where service is promised within 5 s. Put back: their waits took at most 0.28 s beside the full suite |
| `mend_archives` | As strict. It asks for a snapshot, as the server does, where it used to rebuild the replica. The deadline is the same, and a page that stays damaged fails `compare_archives`. That place no longer exercises a rebuild, which the server no longer needs there |
| `a_call_whose_look_ups_are_always_overtaken_is_refused` | The faults and the 5 s are the same, and silence fails it. **It demands less:** a refusal that can be retried, and not a saved job. So it shows that look-ups are bounded, and not that work goes on. Kept, since no server has that setting, and its twin with the servers' still demands the job |

`misdirected_finish_fails_the_job_for_good` only had its build moved to the rig.
