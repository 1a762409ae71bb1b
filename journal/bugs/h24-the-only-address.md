# H24: a program whose only address was cut off found no other

## How it showed

A new worker was given one replica's address, and that replica was cut off from the majority. The worker waited there for as long as the cut lasted.

## Cause

Only `Welcome` listed the other addresses, and only a gateway that serves sends it.

## Fix

`Unavailable` carries the list too, on a stream that has had no `Welcome`. A gateway that is cut off may have an old one, so the SDKs use it only if they have had no other.

## Test

`only_address_is_cut_off`, which was marked as expected to fail, and `test_it_learns_addresses_from_a_gateway_that_cannot_serve` for each SDK.

## Cost

A new field, and a longer greeting in an outage. An address that does not answer at all, or a gateway that has never reached a replica, can still name no other.
