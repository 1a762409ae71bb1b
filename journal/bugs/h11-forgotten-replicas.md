# H11: a gateway forgot the majority's addresses

## How it showed

A gateway had been given one replica's address. All five were killed, that one started alone and died, and the other four started. The gateway served nothing until the first returned.

## Cause

A replica lists only the peers that it has heard from since it started. The dialer took the latest list for the whole truth, and stopped dialling the rest.

## Fix

It remembers the last 32 addresses that any replica has listed. Those that the latest list leaves out are dialled once a second.

## Test

`a_gateway_remembers_the_replicas_that_a_lone_one_does_not_list`, end to end. It failed before, and the original reproduction holds.

## Cost

A gateway goes on dialling a removed replica's address until it is restarted.

## Attack

The dialer's changes were read, and the original reproduction holds. Nothing was found.
