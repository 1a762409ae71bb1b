# Gateways took turns to try a slow follower

## How it showed

At full size, `slow-link` had a p99 of 2.73 times the usual from 5 s into a follower's slowness, against a limit of 1.5. The logs had six moves to that follower for balance, over 5 s, each followed by a flight from it.

## Cause

[P9's fix](p9-returning-to-a-slow-follower.md) had a gateway remember only a replica that it had left itself. The others each had to find out in turn, though their pings had shown them the same delay.

## Fix

A gateway also stays away for 30 s from the last replica that it saw over 100 ms late while three others were four times quicker, whoever's home that was. It is still used if the others are worse.

That missed a follower that was slow but never 100 ms late, and a leader that had handed over for being slow: six gateways went to that one, since it was idle, and they had each left some follower that it had made late.
So a replica that most of its peers have found slow for 0.5 s now tells every gateway for the next 30 s (`LinkStatus.was_found_slow`). A gateway heeds that above its own memory, if three replicas that serve do not say it.
Nor does it measure the others by such a replica: at full size two gateways still went to the idle former leader, since busy followers looked slow beside it.

## Test

`gateways_do_not_take_turns_to_try_a_follower_that_all_have_seen_to_be_late`, in the simulator, fails without it.
In the next run of `slow-link`, on a machine that was 23% busy, the ratio beside the follower was 1.37. [Beside the leader](three-workloads-miss-their-limits.md) it was 37: every replica stalled 12 s into that fault, as a thousand other processes started on the machine.
A later run, on an idle machine, had 2.27: the follower was slow, but never 100 ms late.

`gateways_stay_away_from_a_follower_or_a_former_leader_that_its_peers_found_slow` fails without the second part, as does `a_slow_leader_that_has_handed_over…` without the last rule. With no rule about three replicas, that part failed `hiccups_of_all_followers_but_one…`.

## Cost

A replica that had such a hiccup gets no gateway for 30 s, unless the others are slow. A link's status has one more field.

## Attack

The first form remembered every such replica, so hiccups could herd all gateways onto one follower. `hiccups_of_all_followers_but_one_do_not_herd_the_gateways_there` fails with that form.

A reviewer read the second form, and found it sound: it affects only the choice among replicas that serve, ranks below every other drawback but the number of gateways, and never moves a gateway from its home.
It does nothing in a group of three, and remembers only one of two slow followers. There each gateway still finds out for itself, as before the fix.

`was_found_slow` was read, and nothing was found: it never counts against a gateway's own home, and ranks below what the gateway measures now. P9's script holds, with no change of home.
