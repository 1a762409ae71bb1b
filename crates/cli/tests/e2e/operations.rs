//! Runs the commands in `docs/operating`, with folders and loopback addresses for machines.

use std::{
    env, fs,
    os::unix::fs::{PermissionsExt, symlink},
    process::Command,
};

use crate::{harness::*, readme::snippets};

const PAGES: &[&str] = &[
    include_str!("../../../../docs/operating/setup.md"),
    include_str!("../../../../docs/operating/gateways.md"),
    include_str!("../../../../docs/operating/backups.md"),
    include_str!("../../../../docs/operating/runbooks/certificate-expiring.md"),
    include_str!("../../../../docs/operating/runbooks/full-disk.md"),
    include_str!("../../../../docs/operating/runbooks/gateway-down.md"),
    include_str!("../../../../docs/operating/runbooks/lost-disk.md"),
    include_str!("../../../../docs/operating/runbooks/lost-machine.md"),
    include_str!("../../../../docs/operating/runbooks/lost-majority.md"),
    include_str!("../../../../docs/operating/runbooks/power-cut.md"),
    include_str!("../../../../docs/operating/runbooks/quarantined-shard.md"),
    include_str!("../../../../docs/operating/runbooks/removing-a-shard.md"),
    include_str!("../../../../docs/operating/runbooks/replica-down.md"),
    include_str!("../../../../docs/operating/runbooks/rolling-upgrade.md"),
];
const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");

/// `cut N...` takes the power from those machines. `scrap N...` loses their disks too.
const FAULTS: &str = r#"
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
[ ! -f cluster.env ] || . ./cluster.env
cut() {
    for m in ${*/#/machines/10.0.0.}; do
        [ ! -f $m/pid ] || kill -9 $(<$m/pid) || true
        rm -f $m/pid
        flock $m/running rm -f /dev/shm/$GAVEL_CLUSTER.$(sed -n 's/^name = "\(.*\)"/\1/p' $m/etc/gavel/gavel.toml).witness
    done
}
scrap() { cut $*; rm -r ${*/#/machines/10.0.0.}; }
"#;

struct Operator(Site);

impl Operator {
    fn new() -> Self {
        let (site, home) = (Site::claim(), env!("CARGO_MANIFEST_DIR"));
        symlink(format!("{home}/../../deploy"), site.path("deploy")).unwrap();
        symlink(format!("{home}/tests/e2e/harness/ssh"), site.path("ssh")).unwrap();
        // It is copied to every machine, and the binary is large.
        fs::write(site.path("gavel"), format!("#!/bin/sh\nexec '{}' \"$@\"\n", env!("CARGO_BIN_EXE_gavel"))).unwrap();
        fs::set_permissions(site.path("gavel"), fs::Permissions::from_mode(0o755)).unwrap();
        Self(site)
    }

    fn shell(&self, script: &str) -> Command {
        let network = format!("127.77.{}.", self.0.first_port / 100);
        let mut shell = Command::new("bash");
        shell.arg("-ec").arg(format!("{FAULTS}{script}").replace("10.0.0.", &network)).current_dir(self.0.path(""));
        shell.env_clear().env("USER", "ann").env("PATH", format!("{}:{}", self.0.arg(""), env::var("PATH").unwrap()));
        shell
    }

    async fn types(&self, script: &str) -> String {
        run(self.shell(script)).await.exits(0).stdout
    }

    /// A line that ends with `# prints WORDS` must. One that only looks is repeated until it does, as a person would.
    async fn follows(&self, block: &str) {
        let line = |line: &str| match line.split_once("# prints ") {
            Some((look, words))
                if ["gavel cluster status", "gavel cluster shards"].iter().any(|it| look.starts_with(it)) =>
            {
                format!("until ({look}) | grep '{words}'; do sleep 0.1; done\n")
            }
            _ => format!("{line}\n"),
        };
        let printed = self.types(&String::from_iter(block.lines().map(line))).await;
        assert_mentions(
            &printed,
            &Vec::from_iter(block.lines().filter_map(|line| Some(line.split_once("# prints ")?.1))),
        );
    }

    async fn follows_all(&self, blocks: &[&str]) {
        for block in blocks {
            self.follows(block).await;
        }
    }
}

impl Drop for Operator {
    fn drop(&mut self) {
        let _ = self.shell("cut 1 2 3 4 5 6 7 8 9 || true").output();
    }
}

fn section(title: &str) -> Vec<&'static str> {
    snippets(PAGES.iter().find(|page| page.starts_with(&format!("# {title}\n"))).unwrap(), "sh")
}

fn section_of(guide: &'static str, title: &str) -> Vec<&'static str> {
    snippets(guide.split_once(&format!("# {title}\n")).unwrap().1.split("\n##").next().unwrap(), "sh")
}

#[tokio::test]
async fn one_cluster_comes_through_every_runbook() {
    let (_turn, operator) = (take_turn().await, Operator::new());
    operator.follows_all(&section("Setting up")).await;
    operator.types("gavel job submit first --payload 1").await;

    operator.types("scrap 5").await;
    for title in ["A replica is down or not serving", "A lost machine", "Backups", "A full disk", "A rolling upgrade"] {
        operator.follows_all(&section(title)).await;
    }

    operator.follows_all(&section("A certificate is running out")).await;

    let lost_disk = section("A lost disk");
    operator.follows(lost_disk[0]).await;
    operator.types("rm -r machines/10.0.0.4/var/lib/gavel/*").await;
    operator.follows_all(&lost_disk[1..]).await;

    operator.types("cut 1 2 3 4 6; for n in 1 2 3; do ssh 10.0.0.$n systemctl start gavel; done").await;
    operator.types("until [ $(gavel cluster status | grep -c '7401 *recovering') = 3 ]; do sleep 0.1; done").await;
    operator.follows_all(&section("A power cut")).await;

    let quarantine = r#"
        gavel token create --role shard --name shard-0 --out shard-0.token
        gavel shard --name shard-0 --data gone --token-file shard-0.token &
        until gavel cluster shards | grep shard-0; do sleep 0.1; done
        gavel txn submit --part 'shard-0={"item": "sku-1", "add": 1}' --wait applied --retry-for 40s
        kill $!; wait $!
        ! gavel shard --name shard-0 --data shard-0 --token-file shard-0.token"#;
    operator.types(quarantine).await;
    operator.follows_all(&section("A quarantined shard")).await;

    operator.types("scrap 3 4 6; touch verdicts").await;
    operator.follows_all(&section("A lost majority")).await;
    assert_mentions(&operator.types("gavel job list --state lost").await, &["first"]);
    operator.types("gavel job submit afterwards --payload 1 --retry-for 40s").await;
    operator.follows_all(&section("A shard that is gone for good")).await;
}

#[tokio::test]
async fn gateways_are_installed_and_come_through_their_runbook() {
    let (_turn, operator) = (take_turn().await, Operator::new());
    operator.follows_all(&section("Setting up")).await;
    operator.follows_all(&section("Gateways")).await;

    operator.types("cut 8").await;
    operator.follows_all(&section("A gateway is dead, slow or cut off")).await;
    operator.types("gavel job submit afterwards --payload 1 --endpoints 10.0.0.8:7400 --fixed-endpoints").await;
}

#[tokio::test]
async fn a_standby_is_installed_and_takes_over_from_a_lost_region() {
    const STANDBY_GUIDE: &str = include_str!("../../../../docs/operating/standby.md");
    let (_turn, operator) = (take_turn().await, Operator::new());
    operator.follows_all(&section("Setting up")).await;
    operator.types("gavel job submit first --payload 1 --retry-for 40s").await;
    operator.follows_all(&section_of(STANDBY_GUIDE, "Setting up")).await;
    operator.follows_all(&section_of(STANDBY_GUIDE, "Rehearsing")).await;

    operator.types("scrap 1 2 3 4 5").await;
    operator.follows_all(&section_of(STANDBY_GUIDE, "The region is lost")).await;
    assert_mentions(&operator.types("gavel job get first --retry-for 40s").await, &["waiting"]);
    operator.types("gavel job submit --payload 1 --retry-for 40s").await;
}

#[test]
fn every_alert_points_at_a_runbook() {
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/operating/runbooks")).unwrap();
    let runbooks = files.map(|file| file.unwrap().file_name().into_string().unwrap()).filter(|it| it != "README.md");
    let links = Vec::from_iter(runbooks.map(|page| format!("runbook_url: docs/operating/runbooks/{page}\n")));
    for alert in ALERTS.split("- alert: ").skip(1) {
        assert!(links.iter().any(|link| alert.contains(link)), "{alert}");
    }
}
