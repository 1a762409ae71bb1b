//! Adding, removing and replacing replicas.

use std::{fs, process::Command, time::Duration};

use gavel_sdk::{
    Admin, Client, Code, Connection, JobState, JobWait, TransactionState,
    proto::{AddReplicaRequest, Membership, Role, Status},
};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};

use crate::harness::*;

/// Starts a replica on an empty directory. It is told of nobody else. Returns it, its `NAME=HOST:PORT` and its API.
pub async fn start_newcomer(cluster: &Cluster, name: &str, port: u16) -> (Process, String, Admin) {
    start_alone(&cluster.site, &cluster.until_serving("replica-1").await.cluster, name, port)
}

fn start_alone(site: &Site, id: &str, name: &str, port: u16) -> (Process, String, Admin) {
    start_in(name, site, id, name, port, "")
}

/// Starts a newcomer that answers, and so can be added, but never joins: it has wrong addresses for the voters.
fn start_mute(site: &Site, id: &str, name: &str, port: u16, voters: &[&str]) -> (Process, String, Admin) {
    let wrong: String = (1..).zip(voters).map(|(port, voter)| format!(",{voter}=127.0.0.1:{port}")).collect();
    start_in(&format!("{name}-mute-to-{}", voters[0]), site, id, name, port, &wrong)
}

fn start_in(folder: &str, site: &Site, id: &str, name: &str, port: u16, others: &str) -> (Process, String, Admin) {
    let (data, witness) = (site.arg(folder), site.arg(&format!("{folder}.witness")));
    let (listen, peer) = (site.address(port), format!("{name}={}", site.address(port + 1)));
    let line = format!(
        "server --name {name} --cluster {id} --data {data} --witness {witness} --listen {listen} --peers {peer}{others}"
    );
    let process = Process::start(gavel(line.split_whitespace()), site.path(&format!("{folder}.log")));
    (process, peer, Admin::new(&listen, PATIENCE).unwrap())
}

/// Adds a replica that dies before it has joined. Its address is the one that a newcomer started at `port` would have.
pub async fn add_in_vain(cluster: &Cluster, name: &str, port: u16, replaces: &str) {
    let status = cluster.until_serving("replica-1").await;
    let voters = Vec::from_iter(status.replicas.iter().map(String::as_str));
    let _mute = start_mute(&cluster.site, &status.cluster, name, port, &voters);
    insist_on_adding(&cluster.admin("replica-1"), name, cluster.site.address(port + 1), replaces).await;
}

async fn insist_on_adding(admin: &Admin, name: &str, peer_address: String, replaces: &str) {
    let add = AddReplicaRequest { name: name.into(), peer_address, replaces: replaces.into(), ..Default::default() };
    until("the newcomer is added", async || admin.add_replica(add.clone()).await.is_ok()).await;
}

#[tokio::test]
async fn a_dead_replica_is_replaced_and_is_turned_away_if_it_returns() {
    let mut cluster = Cluster::start(&format!("--replicas 3 --shards 1 --workers 0 -- {SMALL_LOG}")).await;
    cluster.commit(movement("before", &[(0, 5)])).await;
    cluster.compact_past(10, &["replica-1", "replica-2"]).await;
    cluster.kill("replica-3").await;
    let (_process, peer, newcomer) = start_newcomer(&cluster, "new", 50).await;
    let replaced = cluster.cli(&format!("cluster replace replica-3 {peer}")).await.exits(0);
    assert_mentions(&replaced.stdout, &["new, replica-1, replica-2\n"]);

    // The majority now needs the newcomer, and --peers is out of date.
    cluster.kill("replica-2").await;
    cluster.kill("replica-1").await;
    cluster.restart("replica-1");
    cluster.commit(movement("after", &[(0, 2)])).await;
    until("the newcomer has every key", async || {
        newcomer.audit().await.ok().is_some_and(|audit| audit.keys > 2)
            && newcomer.audit().await.ok() == cluster.admin("replica-1").audit().await.ok()
    })
    .await;

    let returned = run(cluster.argv("replica-3", &[])).await.exits(0);
    assert_mentions(&returned.stderr, &["has been removed"]);
    cluster.wipe("replica-3");
    assert_mentions(&run(cluster.argv("replica-3", &[])).await.exits(0).stderr, &["has been removed"]);
    let again = format!("cluster add replica-3={}", cluster.site.address(60));
    cluster.cli(&again).await.complains(2, &["used only once"]);
}

#[tokio::test]
async fn growth_needs_the_operators_word_only_if_the_replaced_replica_was_away() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let mut newcomers = Vec::new();
    for n in 0..4 {
        newcomers.push(start_newcomer(&cluster, &format!("new-{n}"), 50 + 2 * n).await);
    }
    let peer = |n: usize| &newcomers[n].1;
    cluster.cli(&format!("cluster replace replica-3 {}", peer(0))).await.exits(0);
    cluster.cli(&format!("cluster add {}", peer(1))).await.exits(0);
    cluster.cli("cluster remove new-1").await.exits(0);

    cluster.kill("replica-2").await;
    cluster.cli(&format!("cluster replace replica-2 {}", peer(2))).await.exits(0);
    cluster.cli(&format!("cluster add {}", peer(3))).await.complains(2, &["--removed-disks-erased"]);
    cluster.cli(&format!("cluster add {} --removed-disks-erased", peer(3))).await.exits(0);
}

#[tokio::test]
async fn the_leadership_moves_and_a_leader_can_be_removed() {
    let cluster = Cluster::start_steady("--replicas 3 --shards 1 --workers 0").await;
    let (_, followers) = cluster.roles().await;
    let chosen = &followers[0];
    cluster.cli(&format!("cluster lead {chosen}")).await.exits(0);
    cluster.until_status(chosen, "leads", |status| status.role() == Role::Leader).await;

    cluster.cli(&format!("cluster remove {chosen}")).await.exits(0);
    cluster.until_gone(chosen).await;
    cluster.commit(movement("t", &[(0, 1)])).await;
    assert_eq!(cluster.until_serving(&followers[1]).await.replicas.len(), 2);
}

#[tokio::test]
async fn a_change_that_would_lose_the_majority_is_refused_and_a_stuck_one_can_be_called_off() {
    let cluster = Cluster::start("--replicas 3 --shards 1 --workers 0").await;
    cluster.cli("cluster remove nobody").await.complains(2, &["no such replica"]);
    cluster.cli("cluster lead nobody").await.complains(2, &["votes"]);

    add_in_vain(&cluster, "absent", 59, "").await;
    let absent = format!("cluster add absent={} --timeout 1s", cluster.site.address(60));
    assert_mentions(&cluster.cli(&absent).await.stderr, &["has not finished"]);
    cluster.kill("replica-3").await;
    // Were the absent one a voter, two of four could not do this.
    cluster.commit(movement("t", &[(0, 1)])).await;
    cluster.cli("cluster remove absent").await.exits(0);

    tokio::time::sleep(Duration::from_millis(1500)).await;
    cluster.cli("cluster remove replica-2").await.complains(2, &["replica-3", "no majority"]);
    let disguised = format!("cluster replace replica-2 replica-1={} --timeout 5s", cluster.site.address(5));
    cluster.cli(&disguised).await.complains(2, &["replica-1 votes already"]);
    cluster.cli("cluster remove replica-3").await.exits(0);
    cluster.cli("cluster remove replica-2").await.exits(0);
    cluster.cli("cluster remove replica-1").await.complains(2, &["no replica that votes would be left"]);
    cluster.commit(movement("alone", &[(0, 1)])).await;
}

#[tokio::test]
async fn a_client_a_shard_and_a_worker_carry_on_when_every_replica_has_been_replaced() {
    let cluster = Cluster::start("--replicas 3 --shards 1 --workers 1").await;
    let client = cluster.client();
    client.connection().ready().await.unwrap();
    let mut newcomers = Vec::new();
    for n in 1..=3 {
        newcomers.push(start_newcomer(&cluster, &format!("new-{n}"), 50 + 2 * n).await);
    }
    for (n, (_, peer, _)) in (1..).zip(&newcomers) {
        let endpoints = client.connection().endpoints().join(",");
        cluster.cli(&format!("cluster replace replica-{n} {peer} --endpoints {endpoints}")).await.exits(0);
        cluster.until_gone(&format!("replica-{n}")).await;
        let order = movement(&format!("t{n}"), &[(0, 1)]).job(job(&format!("j{n}")));
        assert_eq!(client.transact(order).await.unwrap().state(), TransactionState::Committed);
        let job = client.wait_for_job(&format!("j{n}"), JobWait::Finished).await.unwrap();
        assert_eq!((job.state(), job.attempts), (JobState::Succeeded, 1));
    }
}

/// It is what anybody tries when a majority is gone.
#[tokio::test]
async fn a_replica_that_is_told_that_it_is_alone_does_not_serve() {
    let mut cluster = Cluster::start("--replicas 3 --shards 1 --workers 0").await;
    cluster.commit(movement("before", &[(0, 1)])).await;
    cluster.until_converged().await;
    for name in cluster.replicas() {
        cluster.kill(&name).await;
    }
    let mut argv = cluster.node("replica-1").argv[1..].to_vec();
    let peers = argv.iter_mut().find(|argument| argument.contains("replica-2=")).unwrap();
    peers.truncate(peers.find(",replica-2=").unwrap());

    // The second time, it has no witness, and is told to trust its disk.
    for more in [&[][..], &["--trust-disk".to_owned()]] {
        let alone = Process::start(gavel(argv.iter().chain(more)), cluster.site.path("alone.log"));
        cluster.until_status("replica-1", "answers", |_| true).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        let status = cluster.admin("replica-1").status().await.unwrap();
        assert!(status.role() != Role::Leader && status.replicas.len() == 3, "{status:?}");
        assert_eq!(status.unavailable.map(|problem| problem.code()), Some(Code::NoQuorum));
        assert_mentions(&alone.output(), &["not as --peers lists it"]);
        drop(alone);
        cluster.lose_witness("replica-1");
    }
    cluster.restart("replica-2");
    cluster.restart("replica-3");
    cluster.commit(movement("after", &[(0, 1)])).await;
}

const THREE: &str = "--replicas 3 --shards 0 --workers 0";

/// As after a power cut. Each is started with `more_peers` at the end of its `--peers`.
async fn reboot_all(cluster: &Cluster, more_peers: &str) -> Vec<Process> {
    for name in cluster.replicas() {
        cluster.kill(&name).await;
        cluster.lose_witness(&name);
    }
    let start = |name: String| {
        let mut argv = cluster.node(&name).argv[1..].to_vec();
        argv.iter_mut().find(|argument| argument.contains("replica-2=")).unwrap().push_str(more_peers);
        Process::start(gavel(argv), cluster.site.path(&format!("{name}-rebooted.log")))
    };
    cluster.replicas().into_iter().map(start).collect()
}

#[tokio::test]
async fn a_name_in_peers_that_was_never_added_holds_up_no_reboot() {
    let cluster = Cluster::start(THREE).await;
    cluster.client().enqueue(job("before")).await.unwrap();
    cluster.until_converged().await;
    let _replicas = reboot_all(&cluster, &format!(",never={}", cluster.site.address(51))).await;
    cluster.until_serving("replica-1").await;
    assert!(cluster.client().enqueue(job("before")).await.unwrap().duplicate);
}

#[tokio::test]
async fn a_group_of_one_does_not_grow_and_is_told_the_way_round() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let (_newcomer, peer, _) = start_newcomer(&cluster, "new", 50).await;
    cluster.cli(&format!("cluster add {peer}")).await.complains(2, &["at most 1 ", "gavel cluster backup", "restore"]);
    assert_eq!(cluster.until_serving("replica-1").await.members.len(), 1);
}

#[tokio::test]
async fn a_group_grows_only_while_every_voter_is_up() {
    let mut cluster = Cluster::start(THREE).await;
    let (_newcomer, peer, _) = start_newcomer(&cluster, "new", 50).await;
    cluster.kill("replica-3").await;
    tokio::time::sleep(Duration::from_millis(1500)).await;
    let refused = cluster.cli(&format!("cluster add {peer} --timeout 1s")).await.exits(6);
    assert_mentions(&refused.stderr, &["replica-3", "nothing has changed", "gavel cluster replace"]);
    cluster.restart("replica-3");
    cluster.cli(&format!("cluster add {peer}")).await.exits(0);
}

#[tokio::test]
async fn adding_a_replica_that_is_not_running_changes_nothing_and_holds_up_no_reboot() {
    let cluster = Cluster::start(THREE).await;
    let refused = cluster.cli(&format!("cluster add absent={} --timeout 1s", cluster.site.address(51))).await;
    cluster.client().enqueue(job("before")).await.unwrap();
    let _replicas = reboot_all(&cluster, "").await;
    assert_eq!(cluster.until_serving("replica-1").await.members.len(), 3);
    assert_mentions(&refused.exits(6).stderr, &["absent", "does not answer", "nothing has changed"]);
}

#[tokio::test]
async fn the_command_to_add_a_replica_waits_for_it_to_start() {
    let cluster = Cluster::start(THREE).await;
    let add = format!("cluster add late={}", cluster.site.address(51));
    let start_late = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        start_newcomer(&cluster, "late", 50).await
    };
    let (added, _newcomer) = tokio::join!(cluster.cli(&add), start_late);
    assert_mentions(&added.exits(0).stdout, &["late, replica-1, replica-2, replica-3\n"]);
}

#[tokio::test]
async fn a_replica_that_is_behind_does_not_refuse_an_address_that_has_been_freed() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    add_in_vain(&cluster, "first", 50, "").await;
    let (leader, followers) = cluster.roles().await;
    let behind = &followers[0];
    cluster.until_status(behind, "knows the newcomer", |status| status.members.len() == 4).await;
    let admin = cluster.admin(behind);
    admin.status().await.unwrap();

    cluster.signal(behind, SIGSTOP);
    let leader = cluster.admin(&leader);
    until("the removal is saved", async || leader.remove_replica("first").await.is_ok()).await;
    until("it is done", async || leader.status().await.is_ok_and(|status| status.members.len() == 3)).await;
    let add = AddReplicaRequest { name: "second".into(), peer_address: cluster.site.address(51), ..Default::default() };
    let resume = async {
        tokio::time::sleep(Duration::from_millis(10)).await;
        cluster.signal(behind, SIGCONT);
    };
    let (answer, ()) = tokio::join!(admin.add_replica(add), resume);
    let problem = answer.expect_err("the second is not running");
    assert_ne!(problem.code(), Code::Invalid, "{problem:?}");
}

#[tokio::test]
async fn a_roll_call_names_the_newcomer_that_died_before_it_joined() {
    let cluster = Cluster::start(THREE).await;
    let id = cluster.until_serving("replica-1").await.cluster;
    add_in_vain(&cluster, "forgotten", 50, "").await;
    cluster.client().enqueue(job("before")).await.unwrap();
    let _replicas = reboot_all(&cluster, "").await;
    let is_waiting = |status: &Status| {
        status
            .unavailable
            .as_ref()
            .is_some_and(|why| why.detail.contains("its disk") && !why.detail.contains("replica-"))
    };
    let waiting = cluster.until_status("replica-1", "waits for the roll", is_waiting).await;
    assert_mentions(&waiting.unavailable.unwrap().detail, &["forgotten", &cluster.site.address(51)]);

    let _newcomer = start_alone(&cluster.site, &id, "forgotten", 50);
    cluster.until_serving("replica-1").await;
}

/// As when a cluster is restored while some of the lost one still runs, or a newcomer has been initialised.
#[tokio::test]
async fn an_empty_replica_follows_only_one_of_two_histories_that_have_its_clusters_id() {
    let (site, mut founders) = (Site::claim(), Vec::new());
    for (name, port) in [("a", 0), ("b", 2)] {
        let data = site.arg(name);
        run(gavel(["cluster", "init", "--data", &data, "--name", name, "--cluster", "twins", "--alone"]))
            .await
            .exits(0);
        founders.push(start_alone(&site, "twins", name, port));
        let (newcomer, endpoint) = (site.address(51), site.address(port));
        until("it serves", async || founders.last().unwrap().2.status().await.is_ok_and(|it| it.unavailable.is_none()))
            .await;
        // The stand-in would keep to the first founder's history, if that one could call on it.
        let earlier = &founders[..founders.len() - 1];
        earlier.iter().for_each(|(process, ..)| process.signal(SIGSTOP));
        let _mute = start_mute(&site, "twins", "new", 50, &[name]);
        insist_on_adding(&founders.last().unwrap().2, "new", newcomer.clone(), name).await;
        let add = format!("cluster replace {name} new={newcomer} --timeout 500ms --endpoints {endpoint}");
        assert_mentions(&run(gavel(add.split_whitespace())).await.stderr, &["has not finished"]);
    }
    // Both get through to it before it has heard from either.
    founders.iter().for_each(|(process, ..)| process.signal(SIGSTOP));
    let (process, _, newcomer) = start_alone(&site, "twins", "new", 50);
    until("it listens", async || newcomer.status().await.is_ok()).await;
    process.signal(SIGSTOP);
    founders.iter().for_each(|(process, ..)| process.signal(SIGCONT));
    tokio::time::sleep(Duration::from_millis(300)).await;
    process.signal(SIGCONT);

    let refused = || founders.iter().position(|(process, ..)| process.output().contains("refuses to talk"));
    let followed = &founders[1 - until_some("one of them is refused", async || refused()).await].2;
    until("it agrees with the other", async || {
        let audits = (newcomer.audit().await.ok(), followed.audit().await.ok());
        audits.0.is_some() && audits.0 == audits.1
    })
    .await;
}

#[tokio::test]
async fn a_newcomer_takes_a_dead_replicas_address() {
    let cluster = Cluster::start("--replicas 3 --shards 1 --workers 0").await;
    let members = cluster.until_serving("replica-1").await.members;
    let address = &members.iter().find(|member| member.name == "replica-3").unwrap().peer_address;
    cluster.kill("replica-3").await;
    let (site, id) = (&cluster.site, cluster.until_serving("replica-1").await.cluster);
    let mut heir = gavel(["server", "--name", "new", "--cluster", &id, "--peers", &format!("new={address}")]);
    heir.args(["--data", &site.arg("new"), "--witness", &site.arg("new.witness"), "--listen", &site.address(50)]);
    let _heir = Process::start(heir, site.path("new.log"));
    cluster.cli(&format!("cluster replace replica-3 new={address}")).await.exits(0);
    cluster.kill("replica-2").await;
    cluster.commit(movement("t", &[(0, 1)])).await;
}

#[tokio::test]
async fn a_newcomer_that_was_formatted_by_mistake_founds_no_second_cluster() {
    let site = Site::claim();
    run(gavel(["cluster", "init", "--data", &site.arg("new"), "--name", "new", "--cluster", "exists"])).await.exits(0);
    let (mut process, ..) = start_alone(&site, "exists", "new", 0);
    assert_eq!(process.exit().await.code(), Some(1));
    assert_mentions(&process.output(), &["--alone", "empty the directory"]);
}

#[tokio::test]
async fn the_last_replica_of_a_group_that_has_shrunk_leaves_its_damaged_data_in_place() {
    let cluster = Cluster::start(&format!("--replicas 3 --shards 1 --workers 0 -- {SMALL_LOG}")).await;
    cluster.compact_past(10, &["replica-1"]).await;
    for name in ["replica-3", "replica-2"] {
        cluster.cli(&format!("cluster remove {name}")).await.exits(0);
    }
    cluster.client_of("replica-1").enqueue(job("the only copy")).await.unwrap();
    cluster.kill("replica-1").await;
    let snapshot = cluster.data("replica-1").join("snapshot");
    let mut bytes = fs::read(&snapshot).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&snapshot, &bytes).unwrap();

    run(cluster.argv("replica-1", &[])).await.complains(1, &["damaged", "only copy"]);
    assert!(fs::read(&snapshot).unwrap() == bytes && !cluster.data("replica-1").join("damaged").exists());
}

/// Nothing tells it of the others until they are woken, so it cannot be kept from serving alone before that.
#[tokio::test]
async fn a_disk_that_has_served_as_a_group_of_one_stops_for_good_when_it_hears_of_the_larger_group() {
    let mut cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    cluster.kill("replica-1").await;
    let (data, copy) = (cluster.data("replica-1"), cluster.site.path("copy"));
    assert!(Command::new("cp").arg("-r").args([&data, &copy]).status().unwrap().success());
    cluster.restart("replica-1");
    let ((newcomer, ..), admin) = (start_newcomer(&cluster, "new", 50).await, cluster.admin("replica-1"));
    // A group of one has two voters only in the middle of a replacement.
    insist_on_adding(&admin, "new", cluster.site.address(51), "replica-1").await;
    let votes =
        |status: Status| status.members.iter().any(|it| it.name == "new" && it.membership() == Membership::Voting);
    until("the newcomer votes", async || admin.status().await.is_ok_and(votes)).await;
    // A read through the newcomer shows that it has its vote in its own log.
    Client::new(Connection::open([cluster.site.address(50)]).unwrap()).enqueue(job("grown")).await.unwrap();

    newcomer.signal(SIGSTOP);
    cluster.kill("replica-1").await;
    cluster.lose_witness("replica-1");
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&copy, &data).unwrap();
    let mut old = Process::start(cluster.argv("replica-1", &[]), cluster.site.path("old.log"));
    cluster.until_serving("replica-1").await;
    newcomer.signal(SIGCONT);
    assert_eq!(old.exit().await.code(), Some(1));
    run(cluster.argv("replica-1", &[])).await.complains(1, &["before the group grew"]);
}
