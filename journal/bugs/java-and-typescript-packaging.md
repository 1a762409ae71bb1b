# Ordinary packaging broke the Java and TypeScript SDKs

Found by a tester, with the real tools.

| how it showed | cause | fix |
| --- | --- | --- |
| With MySQL's driver first in the `pom.xml`, the SDK would not load | code from protoc 4.33 refuses an older runtime, and Maven took the driver's | the code comes from protoc 3.25, which has no such check and runs on 4.x too. Shading protobuf would add it to every application twice |
| A merged jar got `no_quorum` from a healthy cluster | two of gRPC's jars have a service file of one name | the SDK registers `pick_first` if that is missing |
| A traced deployment lacked the worker's thread | its path was put together from two modules | one expression spells it out |
| A preload that opens a port failed the worker | the thread inherited `NODE_OPTIONS` | preloads are taken out of it, except Yarn's |
| A token that was given as `GAVEL_TOKEN_FILE` was printed | the error named the path | it does not |

Tests: `test_java_setups.py` and `test_typescript_setups.py`. No test runs the tracer, which CI does not have. The fix was checked with `@vercel/nft`.
