# The adapter forgot `--accept-data-loss` when it reconnected

A model testing the connectors suspected this from reading.

**How it showed.** After one lost connection, a decision that it could not follow stopped it, although the guide says that this is only logged while the flag is set.

**Cause.** One flag both accepted a database that is behind, which must hold only once, and excused such decisions, which may come much later.

**Fix.** They are apart, and only the first ends once the adapter has served.

**Cost.** None.

**Test.** `an_accepted_loss_excuses_decisions_after_a_reconnection_but_no_further_loss`.
