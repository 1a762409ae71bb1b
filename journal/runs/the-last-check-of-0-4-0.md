# The last check of 0.4.0

Named before any run: the simulator gets 2,000 seeds of each of the ten ranges, from N,550,000,000, and the outside check gets seed 7404.
