use super::*;
use crate::{
    BootId, Epoch, Index, Input, Now, Settings, UnixMillis,
    consensus::{HardState, Identity, Member, RecoveredLog, Roster, Standing},
};

/// Five replicas whose disks never answer, so that they do nothing but gossip. The first is the one that is watched.
struct Bench {
    replicas: Vec<Replica>,
    now: Now,
    mobbed: Vec<usize>,
    deaf: Vec<usize>,
    dumb: Vec<usize>,
}

impl Bench {
    fn new() -> Self {
        let now = Now { monotonic: Duration::ZERO, wall: UnixMillis(0) };
        let replicas = (0..5).map(|at| start(at, BootId(at), now)).collect();
        Self { replicas, now, mobbed: Vec::new(), deaf: Vec::new(), dumb: Vec::new() }
    }

    /// Whether, after so long, the first holds its clients to a firm pace.
    fn is_firm_after(&mut self, millis: u64) -> bool {
        for from in (0..5).cycle().take(millis as usize / 2) {
            self.now.monotonic += Duration::from_millis(2);
            let mut outputs = Vec::new();
            self.replicas[from].advance(self.now);
            self.replicas[from].drain(&mut |output| outputs.push(output));
            for output in outputs.into_iter().filter(|_| !self.dumb.contains(&from)) {
                let Output::Send(ReplicaId(id), envelopes) = output else { continue };
                let to = id as usize - 1;
                for mut envelope in envelopes.into_iter().filter(|_| !self.deaf.contains(&to)) {
                    if let Message::Pulse(_, gossip) = &mut envelope.message {
                        gossip.is_mobbed |= self.mobbed.contains(&from);
                    }
                    self.replicas[to].handle(Input::Peer(envelope));
                }
            }
        }
        self.replicas[0].front.is_swamped()
    }
}

fn start(at: u64, boot: BootId, now: Now) -> Replica {
    let member = |at: u64| {
        let name = crate::Name::from(format!("replica-{at}").as_str());
        Member { id: ReplicaId(at + 1), address: name.clone(), name, votes: true }
    };
    let founders = Roster { members: (0..5).map(member).collect(), ..Roster::default() };
    let hard = HardState { term: Epoch(0), vote: None, commit: Index(0), standing: Standing::Confirmed };
    let log = RecoveredLog { hard, base: Index(0), entries: Vec::new() };
    Replica::new(&Identity { id: ReplicaId(at + 1), boot, founders }, Settings::default(), log, None, now)
}

#[test]
fn a_front_follows_two_mobbed_neighbours_but_not_one_and_only_while_they_say_so() {
    let mut bench = Bench::new();
    bench.mobbed = vec![1];
    assert!(!bench.is_firm_after(1000) && bench.replicas[0].is_any_mobbed());
    bench.mobbed = vec![1, 2];
    assert!(bench.is_firm_after(200));
    bench.mobbed.clear();
    assert!(!bench.is_firm_after(200) && !bench.replicas[0].is_any_mobbed());
}

#[test]
fn a_mobbed_neighbour_that_falls_silent_is_believed_for_two_seconds() {
    let mut bench = Bench::new();
    bench.mobbed = vec![1, 2];
    assert!(bench.is_firm_after(1000));
    bench.dumb = vec![1, 2];
    assert!(bench.is_firm_after(1800));
    assert!(!bench.is_firm_after(400) && !bench.replicas[0].is_any_mobbed());
}

#[test]
fn a_neighbour_that_has_restarted_and_cannot_hear_is_not_mobbed_for_ever() {
    let mut bench = Bench::new();
    bench.mobbed = vec![1, 2];
    assert!(bench.is_firm_after(1000));
    bench.deaf = std::mem::take(&mut bench.mobbed);
    for at in [1, 2] {
        bench.replicas[at] = start(at as u64, BootId(10 + at as u64), bench.now);
    }
    assert!(!bench.is_firm_after(2200) && !bench.replicas[0].is_any_mobbed());
}
