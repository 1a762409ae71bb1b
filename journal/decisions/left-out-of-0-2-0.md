# A MySQL shard and a TypeScript SDK were left out of 0.2.0

Both were built, and are in the history. Neither was reviewed by somebody who had not written it, and neither is in the product.

| | commit | what it still needs |
| --- | --- | --- |
| `gavel shard mysql`, over XA, with what it shares with PostgreSQL above a driver trait | a3d366b5 | speed, since it had 38% of direct XA on four busy cores, against an aim of 70%. One test of 18 fails, because `KILL QUERY` does not always stop a looping procedure. Then a review and the whole of CI. It moves the PostgreSQL shard's ledger, checkpoints and retries, so a mistake could lose the work of today's users |
| `sdk/typescript`, for clients and workers | 62ac05f0 | `Hello.is_newcomer` and `Problem.holds_everywhere`; then the conformance suite, in which one test of listings last failed, and a review. It also has mends to `docs/reference/protocol/README.md` |

They were merged with `git merge -s ours`, so take them up with `git cherry-pick`. The TypeScript SDK has [since been taken up](typescript-sdk.md).
