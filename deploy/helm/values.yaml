# docs/operating/containers.md is the guide. Give `deploy/helm/found` and `helm` the same values.

image:
  # Where you pushed the image from scripts/release.
  repository: gavel.example/gavel
  # The chart's appVersion, if empty.
  tag: ""
  pullSecrets: []

# "[::]" if the pods have only IPv6.
listenOn: 0.0.0.0
clusterDomain: cluster.local

replicas:
  # 3, 5, 7 or 9. Changing it later does not change the group.
  count: 5
  # Lets replicas share a node, whose loss can then take a majority. For trials only.
  shareNodes: false
  storage:
    size: 50Gi
    # The default class, if empty. Every write waits for a sync, so choose a fast one.
    className: ""
  # The witness shows that a replica's volume has not gone back in time.
  witness:
    # On a second volume, so that a replaced pod votes at once. Each write waits for one more sync.
    # NEVER RESTORE A SNAPSHOT OF THAT VOLUME WITH THE DATA'S: saved work could be lost.
    # If false, it is in the pod's memory, and replacing one pod while another is down can stop writes.
    # Unless it is set, it is true for a new release, and an upgrade keeps what the release has.
    #lasting: true
    # The data's class, if empty. Where a class gives small volumes few writes a second, raise the size.
    className: ""
    size: 1Gi
  # More flags for `gavel server`, such as --key-retention=7d or --leader-zones=eu-1a,eu-1b.
  args: []
  # No limit on the processor: a leader that is throttled for 50 ms can be replaced.
  resources:
    requests: {cpu: "1", memory: 2Gi}
    limits: {memory: 8Gi}
  nodeSelector: {}
  tolerations: []

gateways:
  # One for each 3,000 connections, at least two, and a spare.
  count: 3
  serviceType: ClusterIP
  # How programs reach the gateways, as HOST:PORT. Their Service, if empty.
  advertise: ""
  args: []
  resources:
    requests: {cpu: 500m, memory: 512Mi}
    limits: {memory: 4Gi}
  nodeSelector: {}
  tolerations: []
