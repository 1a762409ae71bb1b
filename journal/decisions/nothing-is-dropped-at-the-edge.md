# Nothing is dropped at the edge

Trials as a new user found several places where what a caller said, or what Gavel held, changed on its way in or out, with no error.

## An empty key

`gavel txn submit "$UNSET"` made a key of its own, so a repeat added the stock twice. Given-but-empty is now `invalid` wherever it can be told from left out.

| where | options | chosen |
| --- | --- | --- |
| Rust | make the proto field `optional`, which changes the type of a public field; panic in `.key("")`; have the builder store a mark | the mark, `EMPTY_KEY`. It is a control character, so every cluster refuses it too, if it gets past the client |
| Go | add `WithKey`; make `Key` a pointer or a type of our own, which stops the guide's `Key: key` from compiling; require keys, which breaks the guide's first example; make `Key` an `any` | `any`. See below |
| gRPC | | a submission's own key was always required. For a transaction's job, proto3 sends nothing for an empty string, and the key is then derived from the transaction's, so a repeat is still noticed |

**Go, twice.** The first fix added `WithKey`, and left `Key: ""` meaning no key. So the guide's own `Key: key` still ran twice on an empty order id: an option is no fix.
Only an interface can both take a `string` variable and show that it was left out, and `any` is the only one that a string satisfies. Every example in 0.1.0's guide compiles and behaves as before.
The price: reading the field as a string no longer compiles; a key of the wrong type is refused when the call is made, and not by the compiler; and `spec.Key == ""` still compiles but is false for a key that was left out, which the changelog stresses.
`Finish` still takes an empty key for none, since its token rules out a second effect.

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
