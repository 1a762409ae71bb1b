# Slow reads passed the leadership round

**Found by** a model attacking [the hand-over for hung reads](a-leader-whose-reads-hung-kept-leading.md).

**How it showed.** With reads of over 3 s on every disk, the leader changed every 3 s, and no shelved job ran.

**Cause.** Followers read nothing, so they always seemed fit.

**Fix.** Every replica remembers, for two minutes, which others were unfit for half a second as leaders. With one such, a leader waits 10 s for a read, and with two, 66 s. It hands over to one that has not been tried, or else waits the 66 s.

**Wrong guesses.** The first version looked at the old leader only when its term had ended, and never forgot. By reading, a read that ended during the election hid the slowness, and a rolling restart left every later leader with 66 s.
The second counted terms, a replica's own among them. A model attacking it found that one slow replica in the preferred zone then led for good, and its queue ran 3 jobs a second in place of 50.

**Cost.** If the reads of two leaders in a row really hang, the second is replaced after 10 s, or 66 s if only the first could take over. While every disk reads slowly, the leader changes about every two minutes.

**Tests.** `slow_reads_everywhere_pass_the_leadership_round`, and `the_leadership_comes_to_rest_if_every_disk_reads_slowly`, with those after it.
The attacker's case for the preferred zone passed once with the fix. It takes 95 s and depends on speed, so `a_leaders_own_slow_reads_make_it_no_more_patient` stands for it.
