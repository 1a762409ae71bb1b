# Nothing is dropped at the edge

Trials as a new user found several places where what a caller said, or what Gavel held, changed on its way in or out, with no error.

## An empty key

`gavel txn submit "$UNSET"` made a key of its own, so a repeat added the stock twice. Given-but-empty is now `invalid` wherever it can be told from left out.

| where | options | chosen |
| --- | --- | --- |
| Rust | make the proto field `optional`, which changes the type of a public field; panic in `.key("")`; have the builder store a mark | the mark, `EMPTY_KEY`. It is a control character, so every cluster refuses it too, if it gets past the client |
| Go | make `Key` an `any` or a pointer, which breaks programs that read or set it; require keys, which breaks the guide's first example; add `WithKey` | `WithKey`, which the guide uses. **`Key: ""` still means no key**, and nothing compatible can change that |
| gRPC | | a submission's own key was always required. For a transaction's job, proto3 sends nothing for an empty string, and the key is then derived from the transaction's, so a repeat is still noticed |

## Options that the cluster does not know

Prost drops unknown fields, so a newer SDK's option was acknowledged and ignored. A list of required features in each request would rest on every SDK's author remembering it.
Comparing the lengths before and after decoding fails for any encoder that is not canonical. The scan that already counted lists from the descriptors now runs on every request, and notes the first unknown field or enum value.
It used to skip short requests; its cost on those has not been measured. A gateway relays a stream's requests as bytes, so the replica judges those, and the gateway judges a unary call that it decodes itself.
Participants' messages are checked as well, since a worker's option matters as much as a job's. `Hello` is not: it offers abilities, and both sides manage without.

## Bytes in JSON

Bytes that were not UTF-8 became U+FFFD. Wrapping them, as in `{"base64": ...}`, could be confused with a result of that shape, so a second member names the encoding.
It also marks plain text, since `hello` and `"hello"` used to read the same. JSON results are unchanged but for line breaks.

## Long integers in Go

`UseNumber` alone would turn every number in a `map[string]any` into a `json.Number`, and break each handler that asserts `float64`. So only integers beyond 2^53 stay numbers.
A handler that asserts `float64` of one now panics, where it used to act on the wrong id.

## Unknown routes

`not_found` means "never saved", and a proxy that decodes `%2F` turns a saved job's path into an unknown one. The code is now `invalid`. Where a key belongs the status is 400, for clients that read only that.
A key that ends in a route's own word, such as `a/history`, is still misread behind such a proxy.
