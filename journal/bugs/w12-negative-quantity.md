# W12: the example oversold after an order for a negative quantity

## How it showed

Overlapping orders for 60, -60 and 60 tapers sold 120 of 60.

## Cause

A negative try lowered `reserved` until its abort, and so freed what others had reserved. The guide's SQL had the same hole.

## Fix

The try refuses a quantity that is not positive, in the example and in the guide.

## Test

`a_negative_quantity_reserves_nothing` in `crates/cli/tests/e2e/postgres/example.rs` runs both, and fails for either without its fix.

## Cost

None.

## Attack

The original script holds. Read for a null quantity, which is refused, and for zero; nothing was found.
