# Seeing into a cluster without slowing it

One thread applies everything, and [it is the limit](the-bottleneck.md). So the rule was that it may be asked to copy a little out, and nothing more.
All figures are from a 32-core machine that other work was keeping at a load of 80 to 190, with the dev profile at `opt-level` 3.

## What a finished record keeps

A history needs times, and records are kept by the billion.

| option | cost to a record | |
| --- | --- | --- |
| a list of events: each vote and attempt, with its time and its worker | tens of bytes, and an allocation in `apply` | no |
| nothing; work the time out from `finished_at` and a thinned table of entries' times | none | gives only the end, and only roughly |
| **the epoch of saving, and three times as differences** | **4.4 bytes, on 49.4** | chosen |

The three are saved, decided (or the latest attempt started) and finished. A key that carries its time has an expiry already, which is nearly always the moment that it
finished, so the last is stored against that. Any other key pays five bytes more, and so does every key of a restored cluster, whose epochs are long numbers. The epoch of finishing
costs nothing: it follows from `finished_at`. The history says nothing of what is not kept, rather than guessing.

They are wall-clock times. The log's own clock was tempting, as it never goes back, but it stands still while the whole cluster is down, and would have moved the past.

## Finding what is stuck

The plan was to take `State::image()` and scan it on another thread. Taking one holds the core for 0.6 to 1.1 ms at the peak, and every page that is written while it is held must be
copied. But each shard's unfinished parts are in order of age already, so merging those lists gives the oldest transactions with no scan and no new index.

| on the core's thread, with 600 shards, 2,000 workers and 23,000 open | |
| --- | --- |
| every shard, and the oldest transaction (once a second) | 0.14 to 0.19 ms |
| every worker | 0.13 to 0.16 ms |
| the oldest 200 transactions | 0.18 to 0.32 ms |

The price is that we cannot say *how many* are stuck, only how many parts each shard owes.

A cache would have made a list miss what its caller had just written. Instead, callers that arrive together share one look, which begins after they all arrived, and looks are 100 ms apart.

At first a shard's wait came from its oldest eight parts. With one shard dead, those of every other shard all waited for the dead one, which would have hidden a second death. It now bisects the list as well.

## Counters that do not lie

Outcomes are counted in the replicated state, so that any replica can plot the whole cluster's throughput. But a restarted replica replays them from its snapshot, and Prometheus takes any fall for a reset,
and the next value for that much new work. So a replica leaves these out until it has served.

## One replica shows all

The page could have called every replica, at the price of cross-origin rules, a certificate to accept for each, and a route to each. Instead each replica sends the others a bulletin four times a second,
through the core, which does not read it. Whether a peer is in touch comes from consensus, which knows sooner. Latency travels as bucket counts, since percentiles cannot be added.

A report from a shard does not carry its fence, and adding that meant changing every SDK. What the log proves is a lower bound, so that is what is shown, under that name.

## What it costs

- **Applying:** about 1%. The state machine alone, on the peak's mix, old and new sharing one core: ratios of 0.99 to 1.02 in eight pairs, median 1.013. Old against old gave 0.98 to 1.01.
  Run on different cores, the same two programs differed by 19%, which was all noise.
- **A whole replica:** too little to resolve here. Old and new clusters ran side by side at a fifth of the peak's rate, with all its shards and workers. In three rounds the new one took 4 to 6% more
  processor time on the core's thread, and 6 to 9% more in all. In two later rounds, started in another order, it took 1 to 2% less, and 1 to 5% less in all. This wants measuring again on a quiet machine.
- **Watching:** ten viewers asking for every list and the metrics, as fast as they were answered, moved the core's time by 2% either way, and added 8 to 16% to the total.

## What looking at it taught us

We ran the console at the full peak, through a pause and a kill of the leader, on a machine that could not carry that. The page stayed usable, with under 1,000 elements in any view, and showed us that:

- a replica that had just restarted presented a ten-second-old sample as the present;
- `gavel cluster status` said that no replica answered, when all five were only slow. It now asks again, for longer;
- "stuck, waiting for shards" was logged every second, as the set changed. It is now logged when the number doubles, and when it ends;
- a restart can fit between two samples. A sample now shows a replica as silent if it was for any of that second.

Every test passed, and `promtool` was content, while every histogram was useless: its last bucket was labelled with the largest float instead of `+Inf`. We saw that only by running each of the dashboard's
queries in a real Prometheus.

## The dashboard, without Grafana

Nobody has opened it in Grafana itself: the server could not be installed where this was built. Its libraries for plugins could, so we came as near as they allow (`@grafana/schema`, `data` and `ui`, 13.2.2).

Prometheus scraped three loaded replicas every 5 s for five minutes, while we killed the leader, paused a shard, and then killed a majority. A throwaway page ran all 35 queries of the 29 panels,
applied each panel's settings with Grafana's code, and drew it with Grafana's graph and number components, in headless Chromium. We looked at it during the outage and after.

| seen | now |
| --- | --- |
| With no majority, the oldest transaction and the stalled and quarantined shards said "No data" **in green** | green starts at 0, and no data has no colour |
| Cancelled jobs were green, and those that succeeded were orange | succeeded is green, and failed is red |
| The leader was a thin line that sloped from 1 to 0, on an axis in fifths | a filled band for each replica, with a gap where there was none |
| A lag of nothing had an axis of 100 s, and one of 3 ms filled the panel | the axis goes to at least 1 s |
| The schema requires `overrides` of every panel, and `collapsed` and `panels` of every row | they are there |

An empty graph of refusals should now say "None", not "No data". TypeScript accepts the file as the schema's `Dashboard`, but for the annotation's Prometheus settings, which the schema does not describe.
That annotation's query found both elections, up to a minute late.

**Not checked:** the import, and its migration from schema version 39; the menus for the data source and the cluster; the drawing of annotations; the word "None"; and Grafana's own panels and Prometheus plugin,
for which the page stood in. It filled in `$job` and `$__rate_interval` itself. Grafana's dashboard linter was not run.
