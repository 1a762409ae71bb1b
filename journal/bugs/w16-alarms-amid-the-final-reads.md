# W16: two safety alarms in collapsed crowd runs

**Explained, as far as it still can be.** The cause that was guessed does raise a safety alarm, with nothing lost. The two records were not kept, and nobody noted which checks failed, so that it caused those two is inferred.

## How it showed

Two runs of `crowd` that had collapsed [set off safety checks](../reviews/checking-gateways.md#with-congestion-control). Their author blamed requests that arrived during the final reads, and nobody reproduced that.

## Cause

The final reads take it that nothing new can arrive. But TCP goes on sending what a caller has given up on, with pauses that double after each loss, and a collapse leaves many such requests.
If one lands between the reads of its key at two replicas, the first says `not_found` and the second has it. The brief allows that, since nobody was told that it was saved.

The incident `requests_that_arrive_late` brings it about. Ten submissions are written behind a cut of 1 s, and the replicas are asked about each in turn once it has healed.
On e58a434, each read `not_found` 42 times, arrived 1.7 s after it was sent, and then read `committed` everywhere. No read went back. With the five reads around each arrival relabelled as the final ones:

| check | alarms |
| --- | --: |
| replicas converge | 10 of 10 keys |
| saved work is never lost; reads never go back; each key has one outcome; a refusal has no effect | 0 |

The lab met the same in its own collapsed runs, and there [all 124 histories were read](../runs/gateways-in-the-lab.md#no-acknowledged-work-was-lost-in-a-collapse): none had been acknowledged.

## Fix

None in Gavel. The check already waits until TCP has nothing left to send before its final reads, and no check was eased.
A copy that waits inside a gateway or a replica would escape that wait, and still fail the run.

If it recurs, the order tells the two apart. Work that anybody saw before a read that missed it fails *saved work is never lost*, and that is a real loss. A late request cannot fail that check. Keep the record either way.

## Test

`requests_that_arrive_late` in `promises/incidents/requests.py`, and `FinalReads` in `promises/tests/test_verdict.py`, which holds the check to that distinction. No collapsed `crowd` was run for this.

## Cost

None.
