# The `gavel` of 0.2.0 can back up a drill in place of the live cluster

A model testing the operator's tools found this in a65b1ea3, on real processes.

## How it shows

A drill runs at an address that is still among the endpoints, as that of a replaced replica may be. With `OLD` as the binary of 0.2.0, and `NEW` as this one:

```sh
$OLD dev --dir live --replicas 3 --shards 0 --workers 0 --port 23401 & dev=$!
until [ -e live/cluster.json ]; do sleep 1; done
export GAVEL_ENDPOINTS=127.0.0.1:23400,127.0.0.1:23401,127.0.0.1:23402,127.0.0.1:23403
id=$($OLD cluster backup first.backup --json | jq -r .cluster)
place="--data drill --witness drill.witness --name d --peers d=127.0.0.1:23500"
$NEW cluster restore first.backup --drill $place --now "$(date -u -d +1sec +%FT%TZ)" >/dev/null
$NEW server $place --cluster "$id" --listen 127.0.0.1:23400 & drill=$!
sleep 2
for gavel in $OLD $NEW; do
    for _ in $(seq 20); do $gavel cluster backup latest.backup >/dev/null && $NEW cluster verify latest.backup; done | grep -c DRILL
done
kill $drill $dev
```

Of the older command's 20 backups, 14 were the drill's, and it exited with 0 for each. By reading, its other calls that only a replica takes, such as `token revoke`, go the same way.

## The promise

[Drills](../../docs/operating/backups.md#drills): a command joins a drill only if every address that it was given answers for it, and gateways and SDKs of 0.2.0 are not served. [Upgrading](../../docs/operating/upgrading.md#a-rolling-upgrade) has the `gavel` that takes the backups upgraded last.

## Cause

A drill refuses only streams (`crates/gateway/src/identity.rs:28`). For other calls, the choice is the new command's own (`crates/cli/src/client/survey.rs:99`), and the older one takes the first leader that answers.

## Control

The new command never chose the drill.

## Fix

Every such command of 0.2.0 first asks each endpoint for its status, and passes over one that fails. So a drill, and its gateways, answer gRPC's `GetStatus` with `conflict` unless the caller sends the metadata `gavel-knows-drills`. With the script above, the older command took 13 of 20 backups from the drill before, and none after.
The first draft made that a field of the request. The script showed that the new command then found no replica of 0.2.0, which refuses unknown fields.
A status that only said "unavailable" would have given the old command a better message, but it picks a named replica by name alone. A header on every call would have guarded nothing more, since the choice is made once.

`gavel cluster status` also says that its cluster is a drill, in its first line and as `drill` in JSON.

## Cost

The older command cannot be used on a drill, and says that no replica answers there.

## Test

`a_drill_says_what_it_is_and_gives_no_status_to_a_caller_that_could_not_tell`.
