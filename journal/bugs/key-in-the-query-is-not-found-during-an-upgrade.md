# During the upgrade from 0.2.0, a key in the query can be answered `not_found`

A model testing the operator's tools found this in a65b1ea3, on real processes.

## How it shows

The gateways may be upgraded first. With `OLD` as the binary of 0.2.0, and `NEW` as this one:

```sh
$OLD dev --dir mixed --replicas 3 --shards 0 --workers 0 --port 23401 & dev=$!
until [ -e mixed/cluster.json ]; do sleep 1; done
$NEW gateway --name g --listen 127.0.0.1:23400 --replicas 127.0.0.1:23401 \
    --cluster "$(curl -s localhost:23401/v1/status | jq -r .cluster)" & gateway=$!
sleep 2
curl -X PUT localhost:23400/v1/jobs/j -d '{"queue": "q", "payload": 1}'
curl 'localhost:23400/v1/jobs/-?key=j'                   # waiting
curl 'localhost:23400/v1/jobs/-/history?key=j'           # not_found
curl -X POST 'localhost:23400/v1/jobs/-/dismiss?key=j'   # not_found
curl -X POST 'localhost:23401/v1/jobs/-/cancel?key=j'    # not_found, at an old node
kill $gateway $dev
```

## The promise

`not_found` means that nothing was saved under the key. In [a rolling upgrade](../../docs/operating/upgrading.md#a-rolling-upgrade), a request that needs a new feature gets `invalid`.

## Cause

Those routes of 0.2.0 do not look at the query. `forward` (`crates/server/src/api/proxy.rs:112`) sends the URI as it came, where it could put the key in the path. Nothing but a note on upgrading can help a caller that reaches an old node itself.

## Control

With new replicas and a new gateway, at cluster version 5, each of those calls finds the job.

## Fix

A gateway puts the key in the path too. With the script above, the history and the dismissal then reach the job. A node of 0.2.0 that is called directly cannot be mended, so the guide to upgrading says to wait with `?key=`, which that release never offered.

## Test

`a_key_in_the_query_is_passed_on_in_the_path_too`, which covers only the rewriting.
