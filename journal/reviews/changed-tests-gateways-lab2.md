# Tests that changed when the lab gained gateways

| test | what it demanded | what changed | why it is no weaker |
| --- | --- | --- | --- |
| `orphan-suffix` | 12,000 operations in a split leader's log | `window_mib = 64`, and the burst has ordinary payloads | The timetable, load and expectations are the same. A tiny burst never filled an entry at a fiftieth of the size, so none of it was appended: 0 orphans, against 250 of the 240 needed with ordinary payloads. |
| every workload with over 1,000 connections | its promises, with all connections at the replicas | the lab starts the recommended gateways | Probes now go to each gateway as well as each replica, so the 2 s and the 5 s are checked at both. `isolate`, `deafen`, `strand`, `hold` and `lossy` cut gateways as they cut the connections behind them. |
| `short-of-packets`, `short-of-packets-and-replicas` | the same, at 4,500 packets a second for each replica | each gateway has that limit too | A packet between a replica and a gateway counts against both. Two new tests run the same files with embedded gateways only, and allow only the 2 s and the 5 s to be missed. |
