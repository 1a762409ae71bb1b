# An idle crowd kept shards from a gateway that had just started

Found by [fresh seeds](../runs/fresh-seeds-of-0-2-0.md), and traced by a model testing consensus.

**How it showed.** The only gateway restarted, with 2,000 packets a second and 2,000 idle clients. An open transaction took over 5 s in 13 seeds of 30.

**Cause.** An idle connection that had lost its stream came back within 2 s, however many there were. The shards' packets were lost in the same queue as theirs.

**Fix.** In all three SDKs that wait now grows with the crowd: 7.5 ms for each stream, from 2 s up to 32 s. The size comes from `ping_after_ms`, which 0.2.0's gateways send too. A call still connects at once.

**Wrong guesses.** Patience with homes was suspected first. Letting shards in first was not built: the queue overflows before the gateway has read who is calling.

**Cost.** In a crowd, an idle client's first call after a gateway's failure more often has to connect first. A crowd that is busy, or on older SDKs, comes back as fast as before.

**Tests.** `an_idle_crowd_does_not_keep_shards_from_a_gateway_that_has_just_started`, which is the marked scenario with its 100 seeds, and `test_an_idle_crowd_comes_back_slowly_and_a_caller_at_once`.

Seeds 2300000035, 2900001382 and 2900002461 had stopped failing before this, so they show nothing. `gateways_that_are_short_of_packets_carry_their_load_within_five_seconds`, which once failed 2 seeds of 24, passed 24 of 24. Why it had failed is still not known.
