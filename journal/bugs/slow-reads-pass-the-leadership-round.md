# Slow reads on every disk pass the leadership round

A model attacking 478cf3df found this regression. With reads of 3.5 s on every replica, the leadership moved every 3 s, and no shelved job ran. Each leader hands over before its read ends.

It has since [been mended](slow-reads-passed-the-leadership-round.md).
