# T6: dependencies had never been checked against advisories

On 2027-01-02, the locked versions were compared with copies of three databases. `cargo deny` and `govulncheck` were not run. **The copies were old, so this must be done again before a release.**

| | the copy's date | what matched |
| --- | --- | --- |
| RustSec, for 392 crates | 2026-08-20 | the three below, of the 105 advisories that name one of them |
| Go's, for the SDK's modules and Go 1.26.8 | 2026-08-20 | only one that was withdrawn |
| PyPA's, for `grpcio` and `protobuf` | 2024-10-10 | none, which says little at that age |

| advisory | | |
| --- | --- | --- |
| RUSTSEC-2024-0437 | `protobuf` 2.28, through `raft`, can overflow its stack as it parses | Not reachable. `raft` parses only proposed entries that change its configuration. Gavel makes none, and has its own encoding for messages and the log |
| RUSTSEC-2025-0057 | `fxhash`, through `raft`, is unmaintained | No flaw is listed |
| RUSTSEC-2026-0215 | `smallstr` is unmaintained | Likewise |

The rest of T6, a late command and two lost leases, is still unexplained, and is among the README's known issues. The command was not late again in 6,675 calls under the same fault.
