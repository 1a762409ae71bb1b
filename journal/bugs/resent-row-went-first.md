# A resent row went ahead of its line

Found by a model testing the clients and connectors.

**How it showed.** A row in doubt was resent while the next of its key waited, and ran first. The guide says that it joins the end.

**Cause.** `gavel.resend` kept the row's `id`, which is its place.

**Fix.** It draws a new one.

**Test.** `resent_row_goes_ahead_of_its_line`.
`a_refused_row_is_marked_and_counted_and_blocks_no_other` lists rows by `id`, and now expects the resent one last.
