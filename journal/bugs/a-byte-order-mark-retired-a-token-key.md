# A byte order mark retired a token key

**Found by** a model testing the operator's tools.

**How it showed.** During a rotation, `token-keys.pem` was saved with that mark. Every token of the first key was refused, and workers exited.

**Cause.** A PEM parser passes over any line that does not begin with dashes, and so over the first block.

**Fix.** The marks are dropped before parsing: in all of a node's files, and in `ca.pem` in the Rust and Go SDKs. Python leaves that file to gRPC, which was not tried, and nor was PostgreSQL's `sslrootcert`.

**Test.** `byte_order_mark_retires_a_token_key`. The SDKs' part has none.
