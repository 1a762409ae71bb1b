# The alert for a queue with no workers stayed silent

A model acting as the person on call found two ways, with a real Prometheus: a replica was cut off before the workers died, or the only worker was stopping with a long job in hand.

**Causes.** The rule took the highest count of any replica, frozen ones too. And the count was of sessions, with or without slots.

**Fix.** This rule, those for the backlog and the shelf, and the dashboard's backlog believe only replicas that serve. The count leaves out workers that have a stream and no slots. Leaving out all with no slots would have dropped each HTTP worker between its takes.

**Cost.** A list of queues also copies the list of workers.

**Tests.** `deploy/alerts.test.yml`, and `regressions/run stopping_worker_counts_as_serving`.
