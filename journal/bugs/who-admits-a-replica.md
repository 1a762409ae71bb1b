# Two rules for who admits a replica

**Found by** a model listing the promises.

**How it showed.** One page said a majority of the others, and another a majority of the whole group without it. Of four replicas, that is two or three.

**Cause.** The code needs three, since an admission is a write. But the promise is for a minority of faults at a time. A group of 2*k* then has *k* + 1 sound replicas, which is a majority by either count. With fewer, it has no majority at all, and refuses writes.

**Fix.** The guarantees state the first rule again, and say why the two agree. No code changed.

**Test.** `an_empty_disk_is_admitted_while_only_a_minority_is_at_fault_and_not_otherwise`, in groups of three to six.
