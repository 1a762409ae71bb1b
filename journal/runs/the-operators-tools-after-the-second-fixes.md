# The operator's tools after the second fixes

A model tested the operator's tools on the release binary of e6e396f9, beside that of 0.2.0. Every node was a real process, with its files in memory, on three shared cores. No timing here is a measurement.

## Found

Each case showed its bug in three runs of three, and has a control. None is marked yet.

- `new_command_cannot_back_up_the_last_release`: the new `gavel` cannot back up a replica of 0.2.0, which is the first step of the runbook's upgrade. The case needs that binary in `RELEASED_GAVEL`.
- `earlier_outage_loses_delayed_jobs_in_a_restore`: a restarted survivor's backup is dated by a clock that stood still in an earlier outage. Tomorrow's jobs become `lost`, even with `--trust-backup-time`.
- `byte_order_mark_retires_a_token_key`: that mark hides the first of two keys in `token-keys.pem`, so workers stop.

## What held

One run each, unless a number is given. These scripts were not kept.

| run | result |
| --- | --- |
| three secured replicas and two gateways for 170 s, under transactions, HTTP workers, concurrency keys and a schedule, with kills, pauses, cuts, wipes, reboots, replacements, chains of backups and restores (2 runs; in one, each restart chose either release until the raise) | no effect or at-most-once job happened twice, and no tick was missing. Of 5,000 sampled jobs, none was forgotten but those from after a backup. No node exited unasked. Order by key was not checked |
| two more such runs, whose last check failed in the script | nothing ran twice, and no node exited unasked |
| five rolls between the releases and the raise, under Python clients | 3,539 jobs, no error, one attempt each |
| 33 commands, with each release as command, gateway and replicas | only backups failed, as above |
| a doubt that completes a job with a concurrency key, restored twice, with and without `--rerun-jobs` | the key was held until the verdict, and lost cancellations could be repeated |
| a secured restore without one replica, then `add`, a power cut and `trust-disk` | as the runbooks say |
| a replica with a stand-in for a page, rolled back to 0.2.0 | it refused only that page's key |
| settings, tokens, `ca.pem` and verdicts, saved in seven ways | read rightly, or refused |

## Not judged

The console, alerts, `deploy/install` and Helm, of which the last two were only read; Docker; a running process that is really set back.

## Leads

- 0.2.0 wrote no interim index. So if one of its newest pages is damaged at the new binary's first start, with no good copy, nearly all keys, new untimed keys, backups and rebuilds are refused. That was seen in groups of one and three.
- A token or `ca.pem` with a byte order mark is refused as "something else", which does not name the cause.
- After a restore, a running gateway refuses a token that the replicas have forgotten to refuse. That can hide the need to revoke it again.
- By reading, `settle --from` sends both verdicts at once if a file has two for one key.
