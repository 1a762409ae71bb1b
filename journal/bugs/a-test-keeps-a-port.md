# A test's listener outlived its test step, now and then

## How it showed

On a very busy machine, `a_gateways_certificate_is_refused_on_the_peer_port_even_under_a_replicas_name` failed once: the port of a dead replica was in use just after the test had stopped listening there.

## Cause

This is inferred, and was not reproduced. The tests share one process, so a child that another is starting holds a copy of every socket until its `exec`, and closing ours does not free the port.

## Fix

The listener is shut down, which ends it for every copy.

## Test

The test itself. Its assertions are unchanged.
