# The outside check on zones, tokens, missed ticks and a full shelf

The seeds were named before any run: **8001** for the scenarios, **8002** for the older incidents, **8003** for the new incidents while they were being written, **8004** for them once finished, and **8005** for the crowds.
