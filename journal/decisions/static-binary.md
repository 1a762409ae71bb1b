# The released binary is linked statically with glibc

The only way to install Gavel was a seven-minute compile, to a binary of 142 MB that needed its builder's glibc or a later one. A static binary mends that, but must be no slower than the ordinary one.

## Options

Rust's allocations already go to mimalloc, so what a C library decides is copying and comparing. These are nanoseconds of processor time for a call at varying offsets, in a C loop. Each is the range of three runs on a busy machine.

| | `memcpy`, 36 bytes | 200 | 4,096 | `memcmp`, 36 |
| --- | --: | --: | --: | --: |
| glibc 2.36, shared | 2.7–3.2 | 4.7–5.2 | 54–61 | 3.2–3.3 |
| glibc, static | 2.4–3.3 | 3.7–5.4 | 43–64 | 2.0–3.0 |
| musl | 13–22 | 14–23 | 61–86 | 17–27 |

A key is 36 bytes, so musl would need those functions replaced. Gavel itself was not built with it. Static glibc also lets the flags go to the last crate alone, so every library is compiled once for both binaries.

## Speed

Commit `4b871ff3` both ways, alternately: `tallowbrook-tenfold` at a scale of 0.1 and 15,000 operations a second, for 8 s. Five replicas and the lab shared four cores of a busy machine, which they filled.

| | ordinary | static |
| --- | --- | --- |
| the replicas' processor time over the operations counted, µs | 181, 178, 147, 160 | 176, 168, 152, 158 |
| p50 to decided, ms | 113, 96, 162, 114 | 95, 143, 209, 146 |

Processor time shows no difference beyond the noise. The static binary's p50 was worse in three pairs of four, but on full cores that mostly measures the neighbours. The two have not been compared on a quiet machine.
Stripped, the binary is 31 MB, and the image 12 MB.

## What went wrong

- **Static glibc loads the machine's name modules.** A test program crashed in `getaddrinfo` with `myhostname` in nsswitch.conf. `scripts/packaging/lookups.c` keeps it to the built-in `files` and `dns`, and the crash went. The cost is that mDNS and LDAP are not asked.
- **It reads `/dev/random`.** The first replica in a bare root panicked while seeding its generator: the `getrandom` crate does not find glibc's function in a static binary, and uses the devices. Every OCI runtime and systemd's `PrivateDevices` provide them, so only our stand-in for an engine was changed.

## The Go module

`module gavel` could be used only through `replace`. The path is now `gavel.example/gavel.git/sdk/go`, where `.git` makes Go run git directly, so `insteadOf` can point it anywhere.
One folder cannot serve both paths, since its packages import each other by the new one. The changelog's step was run on the six programs of 0.1.0's guide, which then built.
