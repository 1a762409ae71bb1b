# Java and TypeScript saved payloads without their contents

Found by a tester, on real processes, with no fault. The fourth row was found by trying Python's bug in the other languages.

| how it showed | cause | fix |
| --- | --- | --- |
| Java saved a `Payload` within a record as `{}`, and likewise any class with no getters | Jackson 3 no longer fails on a bean with no properties | `Payload` writes its JSON. `Encoder` refuses a class that has state and no properties, a future and a lambda |
| Four of six runs of one Java program got `key_reused` | the JVM draws the order of `Set.of` at each start | `SortingSerializer` sorts the encoded members of a set that has no order |
| TypeScript saved a `Money` with `#cents` as `{}` | an object with no properties was refused only if it had a tag | any instance with no properties is refused, and so is one whose getter reads a `#field` |
| A loop that reused one map for parcels 1, 2 and 3 sent 3, 3 and 3 | Java's specs held a reference until they were sent. TypeScript's batches spread their iterable first, and encoded each item at its turn | `Given` encodes as the spec is made, and a batch encodes each item as it is yielded |

The first fix sorted whatever did not report `Spliterator.ORDERED`. A tester showed that `EnumMap`'s views, a `TreeMap`'s ranges and `CopyOnWriteArraySet` have an order and do not say so. Only `Set.of` and hash sets are sorted now, since a lost order is worse than a refused retry.
The same tester found that wrapping every collection's serializer dropped the type ids of a property's members. Only sets are wrapped now, and as containers.

[The decision](../decisions/when-java-encodes-a-payload.md) has the options for the last. Tests: `ValuesTest`, and `test_typescript_values.py`.

## Cost

- A set's fingerprint changes, so a retry across the SDK's upgrade can get `key_reused`. Such a set is encoded, parsed and copied, where it was only encoded.
- A TypeScript batch holds all of its encoded payloads from the start.
- A Java class that shows some of its fields and hides others is still sent as Jackson sees it. Nothing tells a hidden field that matters from one that does not.
