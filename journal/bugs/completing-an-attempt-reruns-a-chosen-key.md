# Completing an attempt let a chosen key run again

**Found by** a model testing keys, clocks and restores.

**How it showed.** A closed cluster committed `charge-7` a second time, and ran its job again, because the transaction completed a current attempt.

**Cause.** The attempt's token shows that the request is new, and that was taken to show that its keys are.

**Fix.** It covers only a key that has the token in it. Keys that an SDK made for the call were already taken. The state holds to that from version 6, and a handler does before.

**Cost.** Until `reopen`, a worker over HTTP or on 0.1.0's SDKs cannot finish with a transaction unless its keys have the token in them, and no handler can enqueue jobs under other keys of its own.

**Test.** `completing_an_attempt_shows_only_the_keys_that_have_its_token_to_be_new`.
