# Two restores shared a lineage

Seed 3300000175 ran a key twice. It restores one backup twice, and the second machine's clock is slow by just the time between the two, so both restores read the same millisecond.

A lineage was that reading. An SDK that has made a key for a call says so, and names the lineage that it first went to; a closed cluster of that lineage takes the key. So the second cluster took a key that the first had run.

The first guess was the seed's retention of 1.5 s under skewed clocks. That was wrong: the key was never near the horizon. The clue was the two plans' equal `now`.

The coincidence is rare, but its kind is not. Under any slow clock a later restore could get a *lower* lineage, and a gateway that had served the earlier one would ignore it for good. A scenario had done just that all along, and passed, since the simulator restarts its gateways at a restore and checked only epochs.

| option | |
| --- | --- |
| random bits in the lineage | ends the coincidence, and leaves the order wrong |
| **the lineage is the last epoch skipped** | that comes from the new replicas' median clock, or the operator's word, and must already be above every earlier epoch. So it needs no new assumption |

Replicas still greet each other with the roster's lineage, which they need before any epoch. The referee now demands a higher lineage of every restore, and that scenario fails without the fix.

## Two other seeds

- **3300001116,** "must wait out its delay", was a fault of both the referee and the state. A restore with `--rerun-jobs`, on a machine whose clock read before the backup, kept a transaction's delayed job and started it 0.5 s early. The referee excuses kept jobs after such a clock, but judged only keys that somebody had asked about.
  It now judges every job that is open in the backup, which also holds those to the rest of a restore's rules.
  That excuse was wider than the documented limit, so such jobs are now dated at the reopening, by the cluster's clock (056be7f7).
- **2300000035** misses the 5 s, with nothing lost: 1,500 streams, 4,000 packets a second, a tenth of them lost, and one step for each entry. Its gateway restarts, and 2 s later sends 610 streams away as slow. The cause was not traced further.
