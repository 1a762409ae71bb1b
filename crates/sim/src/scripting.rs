//! What a scenario can set up, ask for and look at.

use std::time::Duration;

use gavel_core::{ClusterVersion, KeyId, Settings, UnixMillis, state};
use gavel_gateway::{HomePolicy, Stats};
use gavel_proto::reply;
use gavel_storage::log::Limits;

use crate::{
    clock::ms,
    party::{Answer, Client, Party, Role},
    profile::Profile,
    work::Order,
    world::World,
    zones::Zones,
};

impl World {
    /// A cluster that is serving, with shards 0 and 1 and worker 2, where nothing happens unless it is asked for.
    pub fn calm(replicas: usize, seed: u64) -> Self {
        Self::calm_with_spares(replicas, 0, seed)
    }

    /// The spare machines come after the founders, and are not started.
    pub fn calm_with_spares(replicas: usize, spares: usize, seed: u64) -> Self {
        Self::settled(seed, Profile { spares, ..Profile::calm(replicas) })
    }

    /// The group will not shrink again, so a minority of its present voters may lose their disks.
    pub fn keep_size(&mut self) {
        self.env.profile.fewest_voters = self.voters().len();
    }

    /// From now on, witnesses outlive a power cut.
    pub fn make_witnesses_last(&mut self) {
        self.env.profile.has_lasting_witnesses = true;
    }

    /// From now on, any traffic at all counts as a load that is worth spreading over the replicas.
    pub fn exaggerate_load(&mut self) {
        self.env.profile.load_factor = 1 << 16;
    }

    /// A message takes about `network` to arrive.
    pub fn calm_with_latency(replicas: usize, network: Duration, seed: u64) -> Self {
        Self::settled(seed, Profile { network, ..Profile::calm(replicas) })
    }

    pub fn calm_with_lease(replicas: usize, worker_lease: Duration, seed: u64) -> Self {
        let calm = Profile::calm(replicas);
        Self::settled(seed, Profile { settings: Settings { worker_lease, ..calm.settings.clone() }, ..calm })
    }

    /// A replica that returns after any snapshot copies it, although the log is still there.
    pub fn calm_with_shortcuts(replicas: usize, seed: u64) -> Self {
        let calm = Profile::calm(replicas);
        let settings = Settings { shortcut_operations: 0, ..calm.settings.clone() };
        Self::settled(seed, Profile { settings, log: Limits { budget_bytes: 1 << 30, ..calm.log }, ..calm })
    }

    /// The shards and the worker use standalone gateways, whose nodes come after the replicas'.
    pub fn calm_with_gateways(replicas: usize, gateways: usize, home_policy: HomePolicy, seed: u64) -> Self {
        let settings = Settings { window_bytes: 0, ..Settings::default() };
        Self::settled_with_gateways(seed, Profile { gateways, home_policy, settings, ..Profile::calm(replicas) })
    }

    /// Five replicas with these settings.
    pub fn calm_with_settings(gateways: usize, settings: Settings, seed: u64) -> Self {
        Self::settled_with_gateways(seed, Profile { gateways, settings, ..Profile::calm(5) })
    }

    /// Five replicas, and a standalone gateway for each further node that has a zone.
    pub fn calm_in_zones(zones: Zones, seed: u64) -> Self {
        let leader_zones = zones.preferred.chars().map(|zone| zone.to_string().into()).collect();
        let settings = Settings { leader_zones, ..Settings::default() };
        Self::settled_with_gateways(
            seed,
            Profile { gateways: zones.nodes.len() - 5, settings, zones, ..Profile::calm(5) },
        )
    }

    fn settled_with_gateways(seed: u64, profile: Profile) -> Self {
        // Some of these stories move a lot of data, and are not about snapshots.
        let log = Limits { segment_bytes: 1 << 20, budget_bytes: 1 << 30 };
        let mut world = Self::settled(seed, Profile { log, ..profile });
        // Until each gateway has the home that it prefers.
        world.run(ms(4000));
        world
    }

    /// Three replicas and a gateway, with the least room for calls that a seed can draw, on a network that reorders.
    pub fn calm_with_little_room(seed: u64) -> Self {
        let calm = Profile { gateways: 1, network: ms(5), reorders: true, ..Profile::calm(3) };
        let settings = Settings { max_calls: 8, ..calm.settings.clone() };
        Self::settled(seed, Profile { largest_window_bytes: 4 << 10, settings, ..calm })
    }

    /// Three replicas with the slowest disks and network that a seed can draw, and with two settings that servers fix.
    pub fn calm_with_budgets(steps_per_entry: usize, recent_keys: usize) -> Self {
        let settings = Settings { steps_per_entry, recent_keys, ..Settings::default() };
        let log = Limits { segment_bytes: 1 << 20, budget_bytes: 1 << 30 };
        Self::settled(0, Profile { network: ms(5), disk: ms(8), settings, log, ..Profile::calm(3) })
    }

    /// Gives a machine, from its next start, a binary that supports cluster versions up to `newest`.
    pub fn install(&mut self, machine: usize, newest: ClusterVersion) {
        self.machines[machine].newest_version = newest;
    }

    /// As `gavel cluster upgrade`, but without its first look at whether every member seems able.
    pub fn propose_version(&mut self, machine: usize, version: ClusterVersion) {
        self.give_order(machine, gavel_core::state::Order::ProposeVersion(version));
    }

    /// What a server sends for a change that must be obeyed once, unless the machine's disk has its record.
    pub fn look_up_change(&self, machine: usize, request: KeyId, order: state::Order) -> Option<state::Order> {
        let keys = self.machines[machine].storage.key_store();
        let through = keys.through();
        let record = keys.get(state::State::id_of_change(request)).expect("its keys are sound");
        record.is_none().then(|| state::Order::Recorded { request, through, order: Box::new(order) })
    }

    fn settled(seed: u64, profile: Profile) -> Self {
        let mut world = Self::new(fastrand::Rng::with_seed(seed), profile);
        world.run(ms(1000));
        world
    }

    pub fn now(&self) -> Duration {
        self.env.now
    }

    /// The time on the last entry that was committed.
    pub fn cluster_time(&self) -> UnixMillis {
        self.env.referee.log.model.wall()
    }

    /// Sends one request to one node's gateway, once, as over HTTP. Returns the party that asked.
    pub fn send(&mut self, node: usize, order: Order) -> usize {
        let party = self.parties.len();
        self.parties.push(Party::with_http(party, Client::asking_once(order), vec![node], Duration::MAX));
        party
    }

    pub fn answer(&self, party: usize) -> Option<&reply::Body> {
        self.answers(party).last().map(|answer| &answer.body)
    }

    /// Sends one request, and runs until it is answered, which must be within 2 s.
    pub fn ask(&mut self, node: usize, order: Order) -> reply::Body {
        let party = self.send(node, order);
        assert!(self.run_until(ms(2000), |world| world.answer(party).is_some()), "a request must be answered in 2 s");
        self.answer(party).expect("it has been").clone()
    }

    /// Adds a client on the SDK, which starts at this node and sends only what it is given. Returns its party.
    pub fn add_client(&mut self, node: usize) -> usize {
        let party = self.parties.len();
        let role = Role::Client(Box::new(Client::scripted()));
        self.parties.push(Party::with_sdk(party, role, vec![node], &mut self.env));
        party
    }

    /// The same, but it never uses another address.
    pub fn add_fixed_client(&mut self, node: usize) -> usize {
        let party = self.add_client(node);
        self.parties[party].fix_endpoints(&mut self.env);
        party
    }

    /// Has such a client send each of these once.
    pub fn submit(&mut self, party: usize, orders: impl IntoIterator<Item = Order>) {
        self.parties[party].client().expect("it is a client").send_once(orders.into_iter().collect());
    }

    pub fn answers(&self, party: usize) -> &[Answer] {
        if let Role::Client(client) = &self.parties[party].role { &client.answers } else { &[] }
    }

    /// Loses everything between a party and a node, for good.
    pub fn put_out_of_reach(&mut self, party: usize, node: usize) {
        self.env.out_of_reach.insert((party, node));
    }

    /// Has a party try a node's gateway, which may send it on.
    pub fn steer(&mut self, party: usize, node: usize) {
        self.parties[party].move_to(node, &mut self.env);
        self.run(ms(100));
    }

    /// Moves a party to a node's gateway, and waits until it has arrived.
    pub fn attach(&mut self, party: usize, node: usize) {
        self.steer(party, node);
        assert_eq!(self.gateway_of(party), Some(node));
    }

    /// The node that a party's stream leads to.
    pub fn gateway_of(&self, party: usize) -> Option<usize> {
        self.parties[party].gateway()
    }

    /// The machine that a node's gateway sends its work to.
    pub fn home_of(&self, node: usize) -> Option<usize> {
        self.gateway(node)?.home()
    }

    pub fn gateway_stats(&self, node: usize) -> Stats {
        self.gateway(node).expect("the gateway is running").gateway.stats()
    }

    /// Has every replica give its gateways no larger a window than this, from its next frame.
    pub fn limit_windows(&mut self, bytes: u32) {
        self.env.profile.largest_window_bytes = bytes;
    }

    /// Keeps every fetch of a snapshot waiting, as a source with a stalled disk does.
    pub fn hang_transfers(&mut self, span: Duration) {
        self.transfers_hang_until = self.env.now + span;
    }

    /// Makes every job on a worker take this long, and succeed.
    pub fn set_job_length(&mut self, party: usize, length: Duration) {
        if let Role::Worker(worker) = &mut self.parties[party].role {
            worker.steady = Some(length);
        }
    }
}
