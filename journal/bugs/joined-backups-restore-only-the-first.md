# Joined backups restored only the first

**Found by** a model testing the operator's tools.

**How it showed.** A chain that was joined with `cat` passed `verify` and `restore`, and the later backups' keys ran again.

**Cause.** The reader returned at the last frame, in both formats, and never looked for the file's end.

**Fix.** Any byte after that frame is refused, with the likely reason. Reading on would add a second way to give a chain.

**Test.** `a_backup_since_another_holds_only_what_is_new_and_only_the_whole_chain_restores`.
