# Two flipped bits made a Go shard sell a seat twice

**Found by** a tester, who flipped one bit in a key and one in the stamp that says which transaction saved the file's checksum.

**Cause.** A stamp that is not the latest transaction's means that an SDK without checksums wrote last, so the file was taken as it was.

**Fix.** A third entry, the seal, is the checksum of the sum and the stamp. If it does not match, the data must still match the sum. Damage to the data and to the name of that bucket would still pass.

**Test.** `TestDamageToTheStampDoesNotTurnTheChecksumOff`.

**Cost.** One more entry in each write. A file that goes back to 0.4.0, and from there to an SDK without checksums, is afterwards called damaged.
