# P9: gateways kept returning to a slow follower

## How it showed

A follower could send half of the packets that it needed. Two gateways changed their homes 12 times in 15 s, and each change had every participant claim again.

## Cause

Once left, the follower needed few packets, so it measured as quick. It also had the fewest gateways, and so was the best choice again within 1.5 s.

## Fix

A gateway remembers a replica that it left for being slow or late, and does not move to it for balance for 30 s. That doubles with each vain return, up to 8 minutes. It is still used if the others are worse.

## Test

`gateways_do_not_keep_returning_to_a_follower_that_is_slow_only_as_a_home`, in the simulator, failed before. The original reproduction now has one change of home.

## Cost

A replica that had one hiccup of 100 ms gets none of its gateways back for 30 s.

## Attack

It was read, its story passes, and the original reproduction holds. Nothing was found.
