//! One part of a replica hangs, and the others go on.

use gavel_proto::{Code, TransactionState};
use gavel_sim::{Fault::*, Loss, Order, Part, ms};

use crate::{GATEWAY, SHARD, Script, WORKER, code, gateway_story, story};

const PARTS: [Part; 3] = [Part::Replica, Part::Applier, Part::Handlers];

#[test]
fn a_leader_with_a_hung_part_costs_no_service_and_no_lease() {
    for part in PARTS {
        story(|world, [a, others @ ..]| {
            [SHARD, WORKER].into_iter().for_each(|party| world.attach(party, a));
            world.inject(StallThread(a, part, ms(20_000)));
            world.run(ms(3000));
            assert_eq!(code(&world.ask(a, Order::job("refused"))), Code::NoQuorum, "{part:?}");
            for node in others {
                assert_eq!(world.commit(node, &format!("x{node}")), TransactionState::Committed, "{part:?}");
            }
            world.run(ms(20_000));
            assert_eq!(world.count("leases expired"), 0, "{part:?}");
        });
    }
}

#[test]
fn a_dead_workers_lease_runs_out_although_the_leaders_applier_has_hung() {
    story(|world, [a, ..]| {
        world.all([StallThread(a, Part::Applier, ms(30_000)), PauseParty(WORKER, ms(30_000))]);
        assert!(world.run_until(ms(15_000), |world| world.count("leases expired") > 0), "it must run out");
    });
}

#[test]
fn a_home_with_a_hung_part_keeps_no_call_shard_or_worker_waiting() {
    for part in PARTS {
        gateway_story(|world, home| {
            [SHARD, WORKER].into_iter().for_each(|party| world.attach(party, GATEWAY));
            world.inject(StallThread(home, part, ms(10_000)));
            assert_eq!(world.commit(GATEWAY, "x"), TransactionState::Committed, "{part:?}");
            world.run(ms(12_000));
            assert_eq!(world.count("leases expired"), 0, "{part:?}");
        });
    }
}

/// Its handlers never hear of a closing, so it would be the only replica that seemed to serve.
#[test]
fn without_a_majority_a_replica_with_a_hung_part_draws_no_calls() {
    for part in PARTS {
        story(|world, [a, b, c, d, e]| {
            world.inject(StallThread(b, part, ms(20_000)));
            world.all([a, d, e].map(|replica| Crash(replica, Loss::Nothing)));
            for (nth, node) in [b, c].repeat(10).into_iter().enumerate() {
                let answer = world.ask(node, Order::job(&format!("x{nth}")));
                assert!(matches!(code(&answer), Code::NoQuorum | Code::OutcomeUnknown), "{part:?}: {answer:?}");
                world.run(ms(300));
            }
        });
    }
}
