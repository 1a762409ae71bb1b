# A gateway that loses 30% of its packets can hold clients for over 5 s

A model that checked a record of requests saw it in 3 of 12 rounds. It is [still open](../../docs/known-issues/lossy-gateway-holds-clients.md).

**Tried.** One gateway of three lost 30% of its packets to and from three replicas for 7 s, in 19 rounds, with six workers behind it. Twelve rounds also had four command-line callers, and HTTP load. No job waited over 0.8 s and no command over 1.2 s: the gateway had sent its streams away within about 2 s each time.
That was after gateways began to avoid a home that stops serving, and had no Go or Python clients, which are the ones that waited. So it does not show that the bug has gone.

**A lead, by reading.** A gateway drains only on two statuses, 0.75 s apart, that both call it an outlier (`reason_to_drain`). If its links stall first, it never does, and goes on answering its clients' pings.
