# Lists that have no filter ignored one

Found by a model that was reading the HTTP routes. `GET /v1/workers?queue=q` listed every worker, as if all served that queue.

The routes for workers, queues, shards, epochs, the cluster and histories did not look at their query. They now refuse a parameter that they do not know, as the other lists do, so a caller that adds one to defeat a cache must stop.

Test: `a_list_that_has_no_filter_refuses_one`.
