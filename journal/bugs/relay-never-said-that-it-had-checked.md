# A relay with nothing to check never said that it had checked

Found by a model testing the clients and connectors.

**How it showed.** The guide says to reopen only after the line `checked every relayed row`. With no relayed rows, it never came.

**Cause.** It was logged only when a page with rows was followed by an empty one.

**Fix.** Meeting a restored lineage begins a check too. So a relay that starts later, or beside another, also logs it.

**Test.** `relay_never_says_that_it_has_checked`.
