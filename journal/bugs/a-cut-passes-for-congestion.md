# A gateway that was cut off passed for congested

## How it showed

In the simulator, while testing [another fix](a-caller-that-alone-can-reach-a-gateway.md). The callers of a gateway that was cut off took over 5 s to pass the dark addresses.

## Cause

For the second until its links timed out, their silence looked like a standing queue. The spacing of frames grew, and is kept during an outage. With 170 streams that is a slack of 1 s, which a caller adds to each head start.
The table of worst cases leaves the slack out, so it did not hold in a plain split.

## Fix

A full queue makes answers late, and a cut brings none. A gateway with no home drops a congestion that no late answers have confirmed.

## Test

`the_crowd_of_a_gateway_that_is_cut_off_passes_dark_addresses_within_five_seconds`, in the simulator, which fails without it.

## Cost

A network that fills so suddenly that no late answer gets through is not taken for congested until one does.
