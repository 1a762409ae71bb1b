# Slow reads on every disk pass the leadership round

A model attacking 478cf3df found this regression. With reads of 3.5 s on every replica, the leadership moved every 3 s, and no shelved job ran. Each leader hands over before its read ends.

It is open. The hand-over stays, since one disk that hangs is likelier than three that are so slow. [A fix is written](../reviews/the-third-fixes-after-0-2-0.md), and `slow_reads_everywhere_pass_the_leadership_round` is marked.
