# Tests changed with the gateway itself

| test | change | why |
| --- | --- | --- |
| `e2e/connections`: two tests of rebalancing | replaced by one: streams spread at random, and stay | rebalancing was removed with the fronts |
| `e2e/security/roles` | a `gateway` role is added to the table; the sentinel is an empty request | the old sentinel message no longer exists |
| `promises`: `a_duplicate_has_an_original` | a try whose answer has `resent` set counts as two copies | see below |
| the simulator's referee | ignores `resent`, as it does `duplicate`, when it compares two answers about a key | it describes the request, not the key |

The promise check failed on 7,569 keys: a caller's only try came back as a duplicate, because the gateway had sent it to
two replicas. The system was changed, not only the check. If the gateway saw the first copy's answer, it now reports
that copy's flag. If it did not, it cannot know, and says so with `resent`. A duplicate of nothing without `resent` still fails.

**`orphan_suffix` at a fiftieth of its size** now runs with a failure timeout of 1 s. It once found no orphans in the whole suite, and twice in 16 runs that shared eight cores. No promise was broken:
the burst had been refused, because the leader stops taking work 200 ms after the split. The load, the faults and the expectations are the same. `scripts/full-size-faults` still runs it with the default. We did not measure how often the design before gateways lost the same race.
An independent reading found the old test wrong, but the new one less strict, since nothing then ran the default timeouts. `orphan_suffix_with_the_default_timeouts` was added for that, as it asked.
