# Four changes to the outside check

A model that wrote none of them reviewed these by reading, and ran their unit tests. **Each is at least as strict as what it replaced,** but for one case that was a false alarm.

| change | verdict |
| --- | --- |
| 38497709: an extra attempt on a probe is excused by its session | Stricter: time alone excuses nothing now. It newly excuses only a worker that heard of its loss late, if the attempt was never settled and its session got no later token |
| 38497709: a batch's bad call may be in doubt only after a kill | Stricter. The old trial stands, and the new check is added to it |
| 8634fa52 and 06a5eb92: `expired_keys_leave_the_disk` repeats a refused read | As strict about safety. `not_found`, `key_expired` and any state are taken at once, and 20 s of refusals fail the run |
| 29ba0833: `crowd` raises `--max-embedded-streams` | The same test as before, since all 2,100 streams are still let in |

Two gaps are older than these changes, and remain:

- Neither rule for extra attempts asks whether the worker was lost *beside other jobs*, as the documents do.
- `failed_jobs_outlive_their_retention` still takes one refused read for a breach of safety.
