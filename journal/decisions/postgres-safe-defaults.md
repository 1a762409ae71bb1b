# Three defaults of the PostgreSQL adapter

## Payloads in the server's log

A part ran as one string, `BEGIN; EXECUTE call(part, 'PAYLOAD'); PREPARE TRANSACTION`, and PostgreSQL logs the string with any error. So each "out of stock" logged a whole payload.

The obvious fix is three pipelined messages, with the payload bound in the second. But one string is what keeps a paused adapter from leaving a transaction half sent, with its locks held.
So the payload is bound in a statement just ahead, which leaves it in a setting of the session, in the same round trip. If that statement fails, the session still holds the previous part's payload, so each has a serial number that the call checks.
It costs one more small statement for each call, which was not measured.

Binding was not enough. The JSON parser's errors quote the text around the fault, as for `\u0000`, so they are caught and raised again without it. Parameters are logged with slow statements, and with errors if the server is set to; the adapter turns off both where its role may.
Catching the functions' own errors would keep their values out of the log too, but operators need those errors there.

## An unchecked server

The default was `psql`'s: take any certificate, or none. Checking against the system's roots by default would refuse the private CAs that most servers have, with an error that says little. So beyond loopback the URL must say what it wants.
The rule goes by addresses, and not by names, since a machine's own name often leads to loopback. All of a URL's addresses are judged at once, or a mistake would show only in a failover.

## Installing tables under a load

An adapter that started while `psql` loaded a dump made its own tables, and the dump's then clashed with them.

| | |
| --- | --- |
| never install without a flag | it breaks every first start that follows the guides |
| wait while any `psql` is connected | people leave one open while they start the adapter |
| **read the load's progress from the catalog** | chosen |

[An earlier attempt](../bugs/relay-ran-under-a-load.md) held that a load looks just like a person's set-up. It overlooked that a dump makes *all* its schemas before any function or table.
So once the database has a function or a table, and no schema `gavel`, no dump is bringing one. With that schema and no index in it, a load is under way, whichever program runs it.
Only a database with nothing but schemas is in doubt, and there a connected `psql` decides. That also covers `psql --single-transaction`, whose work is invisible.

`--install` is for a person who has made the empty schema by hand. A load that begins after a first start on an empty database cannot be foreseen.
