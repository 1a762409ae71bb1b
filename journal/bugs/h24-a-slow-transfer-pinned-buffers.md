# H24, in part: a slow transfer's buffers were bounded in number, and not in size

## How it showed

By reading, in [a review](../reviews/review-of-catching-up.md). A transfer could hold 96 written buffers of up to 128 MiB each, and its receiver gathered 1,024 records of up to 1 MiB.

## Cause

Both bounds were counts.

## Fix

A transfer is cut off when it has 512 MiB unread, as it was at 96 buffers, and starts again. The receiver stores what it has at 4 MiB.

## Test

`a_watcher_is_cut_off_when_what_it_has_not_read_is_too_big`, in the key store's tests. `a_receiver_gathers_only_a_few_large_records_before_it_stores_them`, in the server's.

## Cost

A transfer that is slower than keys finish, for long enough to fall 512 MiB behind, fails sooner.

## Attack

The receiver's bound got its test, which failed with the bound raised. The sender's was only read.
