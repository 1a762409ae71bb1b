# In containers, a script founds the cluster, and no pod that serves can

There was no manifest, and the obvious one is unsafe. Formatting a volume because it is empty makes a wiped replica vote as if it had forgotten nothing, and makes a wiped group run every key again under the same ID.

## Who formats

| option | why not |
| --- | --- |
| an init container, if the volume is empty | the above |
| the same, if no peer answers | a partition or a full wipe looks the same as a first start |
| a value such as `bootstrap: true` | it gets left on |
| a `pre-install` hook | it runs at a reinstall, and Argo CD runs such hooks at every sync |
| a marker that a pod writes to the API server | pods would need credentials and a client, and a namespace that is rebuilt from git lacks the marker |
| **a script that draws the ID and formats for it** | chosen. It is one more command, but certificates had to be made by one anyway |

An ID is formatted only by the run that drew it, so no state has to remember that founding has happened. The script renders the chart with `founding=ID`, which gives one-off pods *instead of* the StatefulSet, and is refused in an upgrade.
Somebody who renders that by hand with an old ID is running `gavel cluster init`, with its usual danger.

Jobs were the first plan for those pods. A finished pod does not count for anti-affinity, so two local volumes could have been bound to one node. That is from reading; nothing was scheduled.

## The witness

| | |
| --- | --- |
| **the pod's memory** | the default. It is always safe, and each replacement counts as a reboot |
| the node's `/dev/shm` | it needs `hostPath`, which the restricted profile refuses, and helps only if the pod stays on its node |
| **a second volume** | when given a class. With one of three down and a second replaced, writes resumed by themselves; with the default they stayed refused until the third was back |

The second volume is not the default because backup tools restore a namespace's claims together, and an old disk then passes for current. Its cost in latency was not measured here.

## Gateways

A gateway's certificate had to bear its exact name, and only four links may share a name, but a Deployment's pods have random names. One Deployment for each gateway would have worked, and could not be scaled.
Instead a gateway's certificate may end in `*`, as tokens could. Clients never checked that name, so nothing is weakened but revocation, which takes all of them at once.

## Testing without an engine

`deploy/tests` runs a real API server and its controllers, with about 200 lines standing in for the nodes. It needs an optimised build and programs from outside Debian, and takes minutes, so CI has only the SDKs' installation and Compose's founding.

At `3d36593b` all 24 tests passed. The longest read back all 11,675 jobs that were acknowledged through a rolling upgrade, two pairs of wiped volumes, and a kill of every replica.
An earlier run of it was cut off by an outer timeout during that reading, which opens a TLS connection for each job.
