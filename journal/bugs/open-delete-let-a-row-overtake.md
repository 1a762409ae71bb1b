# An open `DELETE` let an outbox's row overtake another

Found by a model testing the clients and connectors.

**How it showed.** While a `DELETE` held 10,000 waiting rows, 26 and 33 rows of 40 were overtaken by one of their key that was enqueued after their commit.

**Cause.** A claim passes locked rows a page at a time, each with a new snapshot. It missed a row that was committed behind it, and saw that row's successor ahead. By reading, a page with no locked row also forgot which keys the earlier pages had locked.

**Fix.** A claim that has passed any rows looks at them once more, after it has chosen, and drops its choices of their keys.

**Cost.** One more pass over the locked rows, in each claim that finds work beyond them.

**Test.** `open_delete_lets_a_row_overtake`.
