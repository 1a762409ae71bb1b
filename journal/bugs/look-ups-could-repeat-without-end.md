# A look-up could repeat without end

**Found by** the simulator, with a setting that no server can be given. A model testing consensus could not show it on real processes.

**How it showed.** With no recent keys remembered, and a key store that was always a little behind, a submission went unanswered for as long as other jobs kept finishing.

**Cause.** The state sends a call back if keys that it has forgotten finished after the look-up. Nothing counted the rounds, and each put the whole call in the log again.

**Fix.** After five rounds and 2 s, the call is refused with a code that the SDKs retry. Jobs that keep moving on and off the shelf, and keys from format 4, have the same bound.
Closing the replica would have moved its callers sooner, but every replica can be in this state at once.

**Test.** `a_call_whose_look_ups_are_always_overtaken_is_refused`. As a known issue it demanded that the job be saved within 5 s, which no look-up can bring about in that setting. It now demands an answer.
