# A gateway kept returning to a home that could not forward

A model testing consensus dropped full-size packets from the follower in a gateway's zone to the leader. The gateway's caller stood still for 10 s of 25.

**Cause.** Such a follower stops serving when it has work, and serves again when idle. Only homes that were slow or late were avoided, so its zone won each time.

**Fix.** A home that stops serving while another serves is avoided too. That alone leaves the gateway returning to the only follower, since the policy outranks avoidance. So a second closure outranks the policy. The first does not, or any short outage could send gateways to the leader.

**Cost.** The gateway tries that replica again after 30 s, and then half as often each time. Each try stalls its callers once.

**Tests.** `regressions/run gateway_returns_to_a_home_that_cannot_forward`, and `a_home_that_closes_whenever_it_has_work_is_avoided_even_if_it_is_the_only_follower`.
