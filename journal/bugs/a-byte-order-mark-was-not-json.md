# A payload with a byte order mark was not JSON

Found by a model testing the clients.

**How it showed.** `--payload @FILE` refused a file that began with a UTF-8 byte order mark, and told the user to check its quotes. So did HTTP, for such a file sent as a body.

**Cause.** Only the reader of batches took the mark off.

**Fix.** All three use one function.

**Test.** `a_byte_order_mark_is_no_part_of_json_but_is_kept_in_a_raw_payload`.
