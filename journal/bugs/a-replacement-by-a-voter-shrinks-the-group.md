# A replacement by a voter shrinks the group

Suspected by a model testing 0.2.0, and then shown on its binary.

**How it shows.** In a group of three, `gavel cluster replace r3 r1=...` exits with 0 and leaves two. That cannot be taken back, and it lowers the bound on the group's growth for good.

**The cause.** So that an order could be repeated, `wish_to_add` took a newcomer that votes to mean that only the removal was left to do.

**The fix.** A true repeat never needs that: the old replica starts leaving in the entry that gives its replacement the vote. So `check_replacement` refuses the order if both vote and are staying.
The replica that takes the call checks at any cluster version, and from version 6 the state checks again. It costs nothing.

Tests: `replacement_by_a_voter_shrinks_the_group`, and `a_voter_replaces_nobody_but_the_one_that_it_was_added_for` for the state.
