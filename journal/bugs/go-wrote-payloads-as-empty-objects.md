# Go sent an error, or a struct with no exported fields, as `{}`

**Found by** a search for a mistake that a tester had found in Java and TypeScript.

**Cause.** `encoding/json` skips unexported fields, ignores a pointer's `MarshalJSON` on a value that has no address, as with a `big.Int`, and replaces bytes that are not UTF-8. It reports none of that.

**Fix.** `payload.Encode` walks the value as `encoding/json` does, and refuses a struct that shows no field and hides one that is not zero, and a string that is not UTF-8. Such a result is dropped.
A struct with some exported fields passes, since hiding the rest is how Go programs choose what to send. So does a struct that embeds a type with its own `MarshalJSON`.

**Test.** `TestAValueThatWouldLoseItsContentsIsRefused`.

**Cost.** The walk is made only if the JSON contains `{}` or `\ufffd`.
