# Fencing tokens repeated after a return to other disks

**Found by** a tester.

**How it showed.** A group ran on old disks by mistake, and gave out tokens up to 8. Back on its current disks, as the runbook says, it gave out 4.

**Cause.** A token is a counter in the state, and neither history knows of the other.

**Fix.** A history can fork only through disks that nothing vouches for. So from cluster version 8, a leader skips the tokens to 500 for each millisecond of the cluster's time, unless a majority is present, and runs the generations that the log has admitted. The first fix counted absent replicas too, and a tester broke it with one trusted disk beside a laggard. A restore uses 1,000, and so stays above. A restored cluster counts from its restore, and only once it is reopened: the simulator showed that a skip by one fast clock before then put tokens above the next restore's.

**Tests.** `after_a_skip_tokens_pass_those_that_another_history_has_issued`, and `a_sound_disk_stays_out_once_old_ones_have_been_trusted_and_they_skip_its_tokens`.

**Cost.** After a majority has rebooted without lasting witnesses, tokens have 15 digits. They stay below 2⁵³. The fix needs the clocks to have moved forward, and under 500,000 attempts a second on average. Epochs can still repeat, and participants stop on that as before.
