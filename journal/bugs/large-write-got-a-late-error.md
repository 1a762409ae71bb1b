# A large write got a late error on a gateway's thin link

Found by a model attacking [the fix for small writes](large-job-delays-a-gateways-errors.md).

**How it showed.** The majority went while a job of 1 MB crossed at 1 Mbit/s. A write of 20 kB got its error after 8 s.

**Cause.** That fix spared every call of 16 KiB or more, since it might be the one that was crossing.

**Fix.** It can be that only if the frame is going to the replica. The way back is then free, so the replica's own word is fresh. A large call is now spared only then, and only while that word is that it serves.

**Cost.** A gateway that reaches no majority of a sound group refuses large calls too, while a download holds up their answers for 1.65 s.

**Test.** `large_write_gets_a_late_error_on_a_thin_link`, which now also has the large job as the write.
