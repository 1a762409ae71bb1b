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

## The second check, with the tools

On 2027-01-09, `cargo deny check advisories` (0.19.0) and `govulncheck` (1.11.0) were run against newer copies.

| | the copy | what matched |
| --- | --- | --- |
| RustSec | 2027-01-01, 4aa6f0f06 | the three above, and RUSTSEC-2026-0542: `humantime` is unmaintained. None has a newer version to move to, short of leaving `raft`. `deny.toml` now gives the reasons, so that only a new advisory fails the check |
| Go's | 2026-12-16, f764e30d | GO-2026-6860 and GO-2026-6866, in `golang.org/x/net/html`, which the SDK does not import. Also 20 in the standard library of Go 1.26.8, of which 11 may be reached. Users choose their own toolchain, and 1.26.12 has all the fixes |
| PyPA's | 2024-10-10, 3ccb6125: no newer one could be had | none, compared by hand |

Other projects' public notes name two later flaws in Python's `protobuf`, CVE-2025-4565 and CVE-2026-0994, both fixed by 5.29.6. The SDK allows 5.29.0. The first needs the pure-Python parser and a hostile cluster, and the second is in `json_format`, which the SDK does not use.
