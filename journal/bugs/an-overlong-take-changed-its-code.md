# An overlong take changed its error's code

Found by the outside check, before any release had it.

**How it showed.** A take with a worker's name of 1,000 bytes got `too_large`, where 0.2.0 says `invalid`.

**Cause.** The gateway's new bound on a take's size comes before the replica's check of its names.

**Fix.** That bound says `invalid` too.

**Test.** `padded_takes_that_wait_leave_room_for_other_calls`, and the outside check.
