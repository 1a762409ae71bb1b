# A token for some queues can hold up other queues' jobs

A model testing the guards saw a waiting job in one team's queue keep another team's from starting, because both had the concurrency key `cust-1`. `regressions/run limited_token_holds_up_another_queue` shows it. **It is not fixed.**

## Why not

The guide of 0.2.0 promises that jobs which share a concurrency key start in order "whatever their priorities and queues", and says that a token's limit "only narrows what the role allows".
So two services, each with a token for its own queue, may rely today on one parcel's jobs never overlapping. Nothing tells that from two teams whose keys collide.

| tried on paper | what goes wrong |
| --- | --- |
| give a limited token's keys a space of their own | those two services' jobs run at once, in silence, and so do one team's after its token is replaced by one for other queues |
| refuse a key that another queue's job has | the same services are refused, and whoever comes first can still shut the other out |
| refuse concurrency keys from limited tokens | every such program breaks |

A token would have to say which keys are its own, as it does for queues. That is a feature.
