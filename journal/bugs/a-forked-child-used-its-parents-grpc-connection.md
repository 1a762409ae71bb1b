# A test's forked child used its parent's gRPC connection

**Found by** the CI: `test_importing_the_sdk_leaves_a_childs_own_grpc_working` got "Wrong file descriptor generation".

**Cause.** The child's new channel took its connection from gRPC's shared pool, where the parent's was still being closed. A program with only gRPC, and no Gavel, failed 7 times in 400 on a busy machine, 6 of them with that error.

**Fix.** The test's channels have pools of their own. That program then passed 400 times in 400. It still fails, 4 times in 4, with gRPC's fork support off, which is the bug that the test is for.
