# A full cluster stayed shut after its keys had expired

**Found by** a model testing storage.

**How it showed.** 45 s after the last key had expired, 261 MiB of them were still on each disk, and all new work got `overloaded`.

**Cause.** Expired keys, emptied pages of the shelf and old log are deleted only after a snapshot. Only the log's growth made one due, and the refusal had stopped that.

**Fix.** A replica whose disk is in its reserve takes a snapshot every 3 s, or less often if those would write over 8 MiB a second.
It does not first ask whether one would free anything: that would need a forecast from each of three stores, to save writes in a state that is already an emergency.

**Test.** `full_disks_stay_full_of_expired_keys` in `regressions/`.
