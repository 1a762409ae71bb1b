# A large job on a gateway's thin link delays its errors

Found by a model testing the fixes to gateways and clients.

**How it shows.** While a job of 1 MB crosses between a standalone gateway and its home replica, in either direction, the gateway does not notice that the majority has gone. At 1 Mbit/s another caller's small write waits 8 s for its error. In one run the home was cut off from a sound majority instead, and that write took 8 s to be saved.

**Promise.** [With no majority, an error comes within 2 s](../../docs/guarantees.md).

**Cause.** By reading: the home's clock stands still for as long as the frame makes progress (`crates/gateway/src/link.rs:132`), so its last status is believed, whatever the links to the other replicas show.

**Control.** With no large job the error takes 0.2 s. The build before 0505bbc9 takes 0.5 s at most with one.

**Fix.** A call that waits behind a large frame is now overdue after the usual 1.65 s, if the log stands still and the gateway sees no majority serving. Leaving the home then would begin the frame again, and so would refusing a large call, on a gateway that merely cannot reach the other replicas.

**Cost.** Such a gateway refuses small calls while a frame holds them up for that long. A call of 16 KiB or more [still waited](large-write-got-a-late-error.md).

**Test.** `large_job_on_a_thin_link_delays_errors`.
