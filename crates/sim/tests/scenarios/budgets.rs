//! Why a rare seed misses its 5 s under the small budgets that seeds draw. The same stories pass with the servers'.

use std::time::Duration;

use gavel_core::Settings;
use gavel_proto::JobWait;

use super::*;

const BURST: usize = 600;

fn save_burst(world: &mut World, order: impl Fn(&str) -> Order) {
    let client = world.add_client(0);
    world.run(ms(1000));
    world.submit(client, (0..BURST).map(|nth| order(&format!("x-{nth}"))));
    assert!(world.run_until(ms(2000), |world| world.answers(client).len() == BURST));
    assert!(world.answers(client).iter().all(|answer| !matches!(answer.body, Body::Problem(_))));
}

/// One shard holds every part and the other holds none, so their lists prove that each transaction is aborted.
fn restore_with_open_transactions(steps_per_entry: usize) {
    let mut world = World::calm_with_budgets(steps_per_entry, Settings::default().recent_keys);
    world.inject(Fault::CrashParty(SHARD + 1, ms(4000)));
    save_burst(&mut world, |key| Order::transaction(key).saved());
    world.run(ms(500));
    world.back_up_and_restore(|_| {}, Duration::ZERO);
    world.await_service(0);
    let open = |world: &World| world.replica(0).expect("it runs").state().open_transactions();
    assert!(open(&world) > 0);
    let began = world.now();
    assert!(world.run_until(ms(60_000), |world| open(world) == 0), "it is stuck");
    let took = world.now() - began;
    world.finish();
    assert!(took < ms(5000), "open transactions must finish within 5 s");
}

/// With one step to an entry, the jobs finish in a steady trickle. A look-up is made again if the state no longer
/// remembers every key that finished meanwhile.
fn submit_while_jobs_finish(recent_keys: usize) -> Body {
    let mut world = World::calm_with_budgets(1, recent_keys);
    save_burst(&mut world, |key| {
        let Order::Job(job, _) = Order::job(key) else { unreachable!() };
        Order::Job(job.delay(ms(3000)), JobWait::Saved)
    });
    world.run(ms(3500));
    let began = world.now();
    let client = world.send(0, Order::job("new"));
    while world.answer(client).is_none() {
        assert!(world.now() < began + ms(60_000), "it is stuck");
        // So that a few jobs finish during each look-up.
        world.inject(Fault::StallKeys(0, ms(150)));
        world.run(ms(151));
    }
    let took = world.now() - began;
    let answer = world.answer(client).expect("it has come").clone();
    world.finish();
    assert!(took < ms(5000), "new work must be answered within 5 s");
    answer
}

#[test]
fn a_restores_open_transactions_finish_in_time_with_the_servers_budget() {
    restore_with_open_transactions(Settings::default().steps_per_entry);
}

#[test]
#[should_panic(expected = "open transactions must finish within 5 s")]
fn known_issue_a_restores_open_transactions_outlast_a_seed_with_a_budget_of_four_steps() {
    restore_with_open_transactions(4);
}

#[test]
fn a_slow_look_up_is_good_enough_with_as_many_recent_keys_as_servers_remember() {
    assert!(matches!(submit_while_jobs_finish(Settings::default().recent_keys), Body::Job(_)));
}

#[test]
fn a_call_whose_look_ups_are_always_overtaken_is_refused() {
    let answer = submit_while_jobs_finish(0);
    assert!(
        matches!(&answer, Body::Problem(it) if it.detail.contains("too slowly") && it.code().is_retryable()),
        "{answer:?}"
    );
}
