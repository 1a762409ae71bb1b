# A gateway took large frames for a dead replica

A model testing consensus limited a gateway's links to 6 Mbit/s. A job of 1 MB had not got through after 40 s towards a worker, nor in ten tries from a caller. At 100 Mbit/s, 60 MB of answers made ten of another caller's writes fail.

**Cause.** A link's silence was the age of its oldest ping, and acknowledgements wait behind payloads. Each new home began the payload again.

**Fix.** The clock by which a link is judged stands still while a large frame makes progress. There are three signs of that: a part of a frame arrives; the replica sends an empty frame, to say that a part of ours has; or a frame of 16 KiB or more arrives, which excuses what its bytes would take at 4 Mbit/s.
Frames go on leaving meanwhile, since workers' heartbeats are in them. At the replica, other replies overtake a backlog of large answers.

The job now takes 1.5 s either way. With the 60 MB no write fails, and the longest gap fell from 4.1 s to 0.5 s.

That first fix failed at 1 Mbit/s. The likely reason is that a frame's first part comes after the 100 ms in which a home is left, so three copies shared the path. A slow frame now makes the gateway as patient as it gets, and the job takes 9 to 18 s.
An upload that outlasts a lease also held up the heartbeats behind it. The replica now counts such a gateway as congested, which makes its workers' leases four times as long.

**Rejected, by reasoning.** If any byte reset the silence, a trickle of work would hide a replica that hears nothing, or whose applier hangs. Excusing a large frame as it is sent needs nothing of the replica, but delays every failover under load.

**Cost.** A replica that fails in mid-frame is left up to 0.75 s later, or 1.75 s on a thin path. Small calls and heartbeats still wait behind one large job, so an upload that outlasts four leases ends them. HTTP/2 hands over 16 KiB at a time, so progress does not show below about 175 kbit/s, by arithmetic.

**Tests.** `regressions/run large_job_wedges_a_gateway_on_a_thin_link upload_through_a_gateway_costs_no_lease`, `a_home_is_kept_for_as_long_as_large_frames_get_through` and `a_backlog_of_large_answers_takes_turns_with_what_follows_it`.
