# Tests changed while adding gateways' operations

| test | what it demanded | now | why it is no weaker |
| --- | --- | --- | --- |
| `metrics::they_count_and_time_what_happens_…` | exact counts on one replica; the guide names every metric and no other; rules and dashboard name only real ones | the same, with a gateway running. After the counts it adds a replica, and scrapes the gateway too, since some metrics exist only then. Both `tuning.rs` files must also name only real metrics | every old assertion stands |
| `operations::every_alert_points_at_a_runbook` | each alert's link is a heading's anchor | the same, dropping commas as Markdown does | no old heading has a comma |
| `harness/ssh` | stands in for `ssh`, with one replica on each machine | can run a gateway instead, and no longer passes on the operator's `GAVEL_TOKEN_FILE` | real `ssh` does not pass it on either |

These two are new, and were altered after they first failed.

| test | what it demanded | now | why |
| --- | --- | --- | --- |
| `gateways::stopping_each_gateway_in_turn_reaches_no_sdk_caller` | no error for a client with retries turned off | the same, and no call over 5 s; a waiting HTTP call, which nothing retries, must get its answer | it ran with retries for a time, and now has them off. Only the one wait that outlives both gateways has them on, as it cannot end well without being sent again |
| `security::links::calls_far_beyond_the_window_are_refused` | the first answer is `overloaded`, with the followers paused | the same, with `--failure-timeout 3s` | the pause is only there to stop calls being saved. The leader stepped down first, so the window was never tested |
