# Two changes to seeds after they failed

A model that wrote neither checked them, by reading.

- **Clients turn from a full queue (38e4234d).** The old check was wrong: the story of seed 1000000534 has a leader 0.2 s after the healing. New work must still be acknowledged within 5 s, and nothing changes before 3 s. It is a change of workload all the same. A queue that wrongly called itself full would now pass this step if other work was taken, though its own jobs must still finish.
- **The operator gives `--epoch-above` (3b519173).** It does so only when it goes back past a restore whose epochs are ahead of the right clock, which is the runbook's step. No limit or check changed. No seed now covers an operator who leaves that step out.
