# Operating gateways

`gavel gateway` could relay, and nothing else. It used a replica's certificate, so whoever took a gateway could vote. It had no metrics and no status, and the console did not work through it.

## A certificate that cannot vote

| option | why not, or why |
| --- | --- |
| a second CA for gateways | every program would need both in `ca.pem`, and rotation would have two of everything |
| a list of gateways' names, which the peer port refuses | a list to keep in step on every replica, and wrong by default |
| **the same CA, with no `clientAuth` usage and none of a replica's own names** | TLS itself refuses it as a client, and the name check refuses it as a server. Nothing on the peer port changed |

The test issues one under a replica's name and tries both directions. A gateway shows replicas a token, and not its certificate, because tokens can be revoked one at a time. The token is tied to the gateway's name, as a shard's is.

What this leaves: the certificate has the one name that every program checks, so it can pose as a replica's API port. A separate name would mean reissuing every replica's certificate, and telling each command which kind of node it is calling.
It would buy little, since a stolen gateway already sees its callers' tokens. [security.md](../../docs/operating/runbooks/stolen-gateway.md) says so.

## Listings go through a reverse proxy

Carrying them on the link would have put a listing of a megabyte ahead of votes, and needed a message for each call. The proxy passes the request as it is, with the caller's token, on a second connection, which is dropped with the link.
Its routes come from the table of access rules, so a new listing works through a gateway with no further code. It reads each answer whole, because one caller who stopped reading would otherwise fill the shared connection's window.
A request is sent again if the home changes. Retrying a job is the only write among them; if its first attempt was lost, any refusal of the second becomes `outcome_unknown`.

`/v1/status` must always answer, and its `role` has four values. With no replica in reach, a gateway says `recovering`, with an empty `name`. A fifth role would have broken programs that match on the four.

## What the tests found

All three were missed because nothing had yet sent a link anything that a healthy gateway would not.

- **A link that was never read had other links closed.** Unread replies had 2 MiB for each stream and 128 MiB shared, sized when a stream was one client. The unread link kept the shared part, even after it was closed, and an honest link was then
  closed by one burst of 8,000 answers. Freeing it on closing would not help against a link that stops just short. Each link now has 128 MiB of its own. The cost is that the total grows with the number of links, which only a gateway's token can open.
- **A paused gateway went on counting.** Its streams were in its home's total, and its address was handed to programs, until TCP gave up. A gateway that has not pinged for 1.2 s is now shown as silent, and left out of both.
- **A call that reused an id silently replaced the earlier one.** The link now ends, with the reason. Refusing only that call would have read as a refusal of the first.

## Wrong guesses

- I expected a stopping gateway to be invisible even to a client with retries turned off. It is not: an SDK moves by dropping its calls and sending them again under the same keys, so with `retry_for` at zero, a call in flight gets `outcome_unknown`.
- To overfill a window, I paused the followers. The leader stepped down after 200 ms, before enough had arrived.
