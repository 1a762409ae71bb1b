# A pg_dump left a shard with no adapter during an upgrade

A model checking the fixes to the PostgreSQL adapter suspected this from reading.

**How it showed.** The new adapter ended the old one's connections, and then waited for the dump's locks. The guide warned of it.

**Cause.** The takeover came before `ALTER TABLE`, and cannot be rolled back. A relay's upgrade likewise waited while it held the relays' lock.

**Fix.** The adapter first looks for other readers of its tables, and waits with nothing taken. It cannot simply lock them first, since a paused adapter may hold them. The relay can, and does so without waiting.

**Cost.** A dump that begins in the moment between the look and the upgrade is still waited for.

**Test.** `an_upgrade_displaces_nobody_while_a_dump_runs`, and `an_upgrade_does_not_keep_the_relays_lock_while_a_dump_runs`.
