# Two tests that were changed after they failed

A model that wrote neither change checked them.

## Seeds with workers that poll (90f03fd5, fd6983b7)

**The old checks were wrong. The new ones are wider, so they are not as strict in those seeds.** No promise is broken.

- A failing worker gets a job only now and then, and a retry waits for another worker: `docs/guides/jobs.md` says both. No promise gives a backlog 60 s. The extra time needs a burst that times out, is earned only by takes that start an attempt, and is capped at two bursts. So work that is stuck still fails the seed.
- It is looser than it need be: any take earns its second, not only one of the burst's jobs. A stall of a minute or two that ended by itself could now pass in such a seed.
- The endings of takes have a documented bound of their own, outside the backlog. The allowance is for each attempt ever started, so it would miss a leak of under 96 bytes for each take.

That was by reading. Seeds without such workers have their old limits.

## The finder's script for a returning replica

Its fill now retries a refusal for room, which a burst is documented to get early. One that lasts still ends the run with no result, and the verdict is unchanged. **It is as strict.**
In one run of each, it still showed the bug on 0.2.0, where the replica did not serve after six starts, and held on a0f2cf02. Both saved the same number of jobs, to within a few.
