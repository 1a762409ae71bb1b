# Any token could hold many times the memory that was counted

## How it showed

- A viewer that read no answers from reflection, and went on asking, held 4 MiB on each connection. With filler between its frames, it held 99 MiB on each.
- An idle stream took 25 KiB, and a call with many headers 71, where each was counted as 4.
- By reading: a token that spread what it held over many connections had others' closed first, above all a gateway's, which was excused 16 MiB on each.
- By reading: 524,288 records could wait for the key store, with up to 1 MiB in each.

## Cause

Nothing counted what the HTTP/2 layer had read and no call had taken, and each such frame keeps the whole buffer that it was read into. The rest were wrong weights.

## Fix

A connection is charged for all that it reads while any of its calls is behind, less what they take (`crates/server/src/api/access/intake.rs`). Calls are counted at 16 or 32 KiB and their headers.
The token that holds most loses its fullest connections. Applying pauses at 256 MiB of unstored records.

## Test

`connections_whose_frames_wait_unread_are_closed` and `open_streams_are_counted_at_what_they_cost` in `crates/cli/tests/e2e/security/hoarding.rs` failed before the fix.
`a_token_that_spreads_what_it_holds_over_many_connections_has_nobody_elses_closed` and `applying_pauses_while_large_records_wait_for_the_key_store` failed with their parts of it taken out.

## Cost

A few uncontended locks for each frame that is read; not measured. A process holds about 60,000 unary calls beyond each connection's first, where it held 260,000.
