# Takes that had been reset were given jobs

Suspected by a model reading the fix for takes whose connections had closed, and shown by the model that fixed it.

**How it showed.** 2,000 takes wait at a gateway over HTTP/2. It is paused, their callers reset them, and only then are at-most-once jobs saved. When it woke, 345 to 758 jobs were `lost`, in four runs of four. With no pause none was.

**Cause.** The gateway vouched for a caller if the kernel said that its connection was open. The reset was still unread in that connection.

**Fix.** For a take over HTTP/2 the gateway holds each reply, whether an offer or the job, until the connection has read all that had arrived and the call has outlived that. Otherwise the call is released, and the replica takes the job back.
Counting unread bytes as a hang-up was rejected: any other request on the connection would then end its takes.

**Cost.** Two exchanges between tasks for each such reply. In release builds, 15,000 takes by 100 callers on one connection took 3.4 s, against 1.8 to 2.2 s before.
Takes now share each look at their connection, which brought a debug build from 3.8 to 4.0 s down to 2.6 to 3.2 s. Each range is of two runs on a busy machine.

**Tests.** `paused_gateway_gives_jobs_to_reset_takes`, and `a_take_whose_replies_are_held_is_released_unless_its_caller_is_confirmed`.
