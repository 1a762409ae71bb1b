# When Java encodes a payload

A payload must be what it was at the call. In Java the call that takes it is `JobSpec.of` or `part`, and those know no client, and so no `JsonMapper`. A loop that changed one map and added a job for it each time sent the last value every time.

| option | what is wrong with it |
| --- | --- |
| leave it, and say so | wrong data, in silence |
| copy maps, lists and arrays | it misses every bean, and changes the types that a mapper may write |
| hash the fields by reflection, and refuse a change | caches and references to services change too, so it would refuse sound payloads, and not always |
| always encode with the default mapper first | under Spring that is never the right one: it costs three encodings, and loads what the application's would leave out |
| pass the mapper to every spec | every program would have to change |
| **encode at once with the latest client's or worker's mapper** | it is hidden state |

Only the last was built. Nearly every process has one mapper, and then the payload is encoded once, as before. If the sender turns out to have another, the payload is encoded again with the first, to see whether it has changed. If so it is refused, and otherwise the sender's mapper encodes it.
So the hidden state decides only between the right bytes and a refusal. The one gap is a payload that the guessed mapper cannot encode at all, which is taken as it is when it is sent.

It also encodes a `Finish`'s payloads within the handler's transaction, while lazy collections can still be read.
A program that made a spec, and filled its payload in afterwards, now sends it unfilled. The changelog gives the step.
