# Slow reads passed the leadership round

**Found by** a model attacking [the hand-over for hung reads](a-leader-whose-reads-hung-kept-leading.md).

**How it showed.** With reads of over 3 s on every disk, the leader changed every 3 s, and no shelved job ran.

**Cause.** Followers read nothing, so they always seemed fit.

**Fix.** Every replica counts the terms whose leader was unfit for half a second, until 30 s pass with none. After one such term a leader waits 10 s for a read, and after two, 66 s.

**A wrong guess.** The first version looked at the old leader only when its term had ended, and never forgot. By reading, a read that ended during the election hid the slowness, and a rolling restart left every later leader with 66 s.

**Cost.** If the reads of two leaders in a row really hang, the second is replaced after 10 s.

**Tests.** `slow_reads_everywhere_pass_the_leadership_round`, and `the_leadership_comes_to_rest_if_every_disk_reads_slowly`, with the two after it.
