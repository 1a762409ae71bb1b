# In a group of nine, a replacement that is refused still removes the old replica

Found by a model testing the fixes to gateways and clients.

**How it shows.** `gavel cluster replace` with a mistyped address answers `invalid`, but has already removed the old replica, which exits. Eight are left.

**Promise.** [`invalid` means that the attempt had no effect](../../docs/guarantees.md).

**Cause.** `make_room` removes the old replica before anything has looked at the new one's address, or whether it runs (`crates/cli/src/client/members.rs:80`).

**Control.** A group of three keeps all of its replicas.

**Fix.** The command asks for the addition first. A replica says that the group is full only once the newcomer's name and address are in order and it has answered, and only that refusal leads to the removal. Repeating the checks in the command could not have probed the newcomer. Any error after the removal is `outcome_unknown`, and says what was done.

**Cost.** A newcomer that dies between the probe and its addition still leaves eight. A replica of 0.2.0 checks the name and address, but does not probe first.

**Test.** `refused_replacement_removes_a_replica`.
