# P1: a crowd collapsed gateways that were short of packets
