# A second `@-` got an empty payload

**Found by** a model reading the command line's code, as a lead.

**What happened.** `gavel txn submit --raw --part a=@- --part b=@-` sent the second shard no bytes, which a shard that allows that would have committed.

**Cause and fix.** Standard input can be read once. It is now kept, and every `@-` gets all of it.

**Test.** `every_payload_from_standard_input_gets_all_of_it`.
