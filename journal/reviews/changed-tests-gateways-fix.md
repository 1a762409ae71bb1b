# Tests that changed with the rule for packets

| test | what it demanded | what changed | why it is no weaker |
| --- | --- | --- | --- |
| `short-of-packets`, `short-of-packets-and-replicas` | every promise, with the recommended gateways | the recommendation counts packets, so there are eleven and not three | The files, the load, each machine's limit, the 2 s and the 5 s are the same. The gateways' capacity in all is greater, so this no longer shows that an undersized cluster copes, and it does not. The runs with no gateways are unchanged. |
| the checker's `acknowledged_work_survives` and `only_committed_work_is_delivered` | no key that anybody saw, at any time, is missed by the last read | a key that was first seen after that read was sent breaks `work_finishes` instead | Every history that failed still fails. Only the name of the promise differs. |
