# Keys in a query that are not UTF-8 can become one key

Found at f0f12b34 by a model testing the fixes to the SDKs and the command line.

**How it shows.** `PUT /v1/jobs/-?key=m%FCller` and `PUT /v1/jobs/-?key=m%F6ller`, with the same body, both get 200. One job is saved, under a third key. 0.2.0 took no key in the query.

**Promise.** Acknowledged work is saved, and only the same key makes a duplicate.

**Cause.** `Key` (`crates/server/src/api/http/extract.rs:30`) reads the query with a form decoder, which replaces bad bytes where the path's decoder fails. It also reads `+` as a space, unlike the path, and the protocol's page does not say so. `new_key` goes through the same decoder.

**Fix.** `Params`, through which every query is read, refuses one that is not UTF-8 once it is decoded. `+` stays a space, since libraries that build queries write it so, and the protocol's page now says that.

**Control.** The same two keys in UTF-8 make two jobs.

**Tests.** `two_keys_in_the_query_become_one` and `a_query_that_is_not_utf8_is_refused`.
