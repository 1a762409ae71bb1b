# A saved key read as `not_found`, in two ways

Found by models testing keys and the operator's tools.

## A key of 0.1.0's that has a tick's shape

After the upgrade, `~0~report.1@2027-01-01T02:00:00Z` was listed, but read as `not_found`, could not be cancelled, and its repeat was `invalid`.

Since schedules came, a tick's key has had an id that carries its time. Format 4 gave the same text an undated id. `imported_ids` now tries that one first, as it does for other letter cases,
and so does the fingerprint of a transaction that completes such a job. Both are outside `apply`. In a cluster that came from 0.1.0, a call about a tick costs one more look-up.

Test: `a_stored_key_of_a_ticks_shape_can_be_repeated_and_cancelled`.

## A key that ends in `/history`, behind a proxy that decodes slashes

Behind nginx with `proxy_pass http://ADDRESS/;`, the job `b/history` read as `not_found`, and `a/history` gave the history of `a`. Both readings arrive as the same bytes. No other route's word does this, since the others take only `POST`.

A request for a history now first reads the whole path as a key, and is refused as `invalid` if that is saved. Any route takes its key in the query instead, as in `/v1/jobs/-/history?key=a`, which the refusal says and the console does.
That also serves keys with `//` or `..`, which such a proxy tidies away. Serving the longer key was rejected, since it is as wrong for a caller who did mean the history.

It costs one more read for a history that is asked for by its path, and a caller must use the query if both `a` and `a/history` are saved.

Nothing can be done if a proxy has changed the path, the caller has not used the query, and the key that was meant is not saved: the request is then a correct one about another key. Its answer names that key.

Test: `a_path_that_may_mean_two_keys_is_refused_and_the_query_says_which`.
