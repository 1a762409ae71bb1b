//! Making credentials, refusing to run without them, and keeping them secret.

use std::os::unix::fs::PermissionsExt;

use super::*;

async fn in_site(site: &Site, line: &str) -> Run {
    let mut command = gavel(line.split_whitespace());
    command.current_dir(site.path(""));
    run(command).await
}

#[tokio::test]
async fn listening_beyond_loopback_takes_certificates_or_a_plain_word() {
    let site = Site::claim();
    let cluster = in_site(&site, "certs init one two=db.example,10.0.0.2").await.exits(0).stdout.trim().to_owned();
    in_site(&site, "certs init one").await.complains(1, &["already holds"]);
    in_site(&site, "certs issue three=10.0.0.3:7401").await.complains(1, &["leave out any port"]);
    in_site(&site, &format!("cluster init --data data --name one --cluster {cluster} --alone")).await.exits(0);
    let (api, peer) = (site.address(0), site.address(1));
    let server = format!("server --name one --cluster {cluster} --data data --witness witness --peers one={peer}");
    let everywhere = |address: &str| address.replace("127.0.0.1", "0.0.0.0");

    for exposed in
        [format!("--listen {}", everywhere(&api)), format!("--listen {api} --peer-listen {}", everywhere(&peer))]
    {
        for mode in ["", "--check"] {
            let refused = in_site(&site, &format!("{server} {exposed} {mode}")).await;
            refused.complains(1, &["0.0.0.0", "--certs", "--insecure"]);
        }
    }
    in_site(&site, &format!("{} --check", everywhere(&server))).await.complains(1, &["0.0.0.0", "--insecure"]);
    let shard = format!("shard --name s --data shard --http {}", everywhere(&api));
    in_site(&site, &shard).await.complains(1, &["--insecure"]);
    in_site(&site, &format!("{server} --certs gavel-authority/two")).await.complains(1, &["not one's"]);
    in_site(&site, &format!("{server} --certs gavel-authority")).await.complains(1, &["gavel certs issue"]);

    in_site(&site, "token create --role admin --name ann --out ann.token").await.exits(0);
    let credentials = "--ca-file gavel-authority/ca.pem --token-file ann.token";
    for (option, credentials) in [("--insecure", ""), ("--certs gavel-authority/one", credentials)] {
        let mut command = gavel(format!("{server} --listen {} {option}", everywhere(&api)).split_whitespace());
        command.current_dir(site.path(""));
        let _server = Process::start(command, site.path("server.log"));
        let status = format!("cluster status --endpoints {api} {credentials}");
        until("it serves", async || in_site(&site, &status).await.code == Some(0)).await;
    }
    in_site(&site, "cluster status --token-file ann.token").await.complains(2, &["never sent without TLS"]);

    let listed = in_site(&site, "token list --json").await.exits(0).json();
    assert_eq!((&listed["tokens"][0]["name"], &listed["tokens"][0]["role"]), (&"ann".into(), &"admin".into()));
    for secret in ["ann.token", "gavel-authority/authority.json", "gavel-authority/one/replica.pem"] {
        assert_eq!(fs::metadata(site.path(secret)).unwrap().permissions().mode() & 0o777, 0o600, "{secret}");
    }
}

#[tokio::test]
async fn secrets_stay_out_of_logs_and_damaged_files_change_nothing() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 1 --workers 1").await;
    cluster.kill("replica-1").await;
    let mut server = cluster.argv("replica-1", &[]);
    server.env("GAVEL_LOG", "trace");
    let server = Process::start(server, cluster.site.path("traced.log"));
    cluster.commit(movement("t", &[(0, 1)]).job(job("j"))).await;

    let token = cluster.token(Role::Client, "shop");
    let mut client = cluster.command(["job", "get", "j"]);
    client.env("GAVEL_LOG", "trace").env_remove("GAVEL_TOKEN_FILE").env("GAVEL_TOKEN", &token);
    let client = run(client).await.exits(0);
    let mistaken = cluster.cli(&format!("job get j --token-file {token}")).await.exits(2);
    assert_eq!(cluster.curl("GET", "/metrics", Some(&token), "").await.0, 403);

    let key_file = cluster.site.path("dev/authority/replica-1/replica.pem");
    let pem = fs::read_to_string(&key_file).unwrap();
    let key = pem.split("PRIVATE KEY-----\n").nth(1).unwrap().lines().nth(1).unwrap();
    fs::write(&key_file, pem.replace(key, &format!("{key}!"))).unwrap();
    until("it complains", async || server.output().contains("the earlier ones stay in force")).await;
    cluster.client().get_job("j").await.unwrap();

    let mut said = [server.output(), client.stderr, mistaken.stderr, cluster.dev.output()].concat();
    said += &format!("{:?} {:?}", cluster.credentials().token(&token), cluster.admin("replica-1"));
    said.extend(["shard-0", "worker-0"].map(|name| cluster.log(name)));
    said += &fs::read_to_string(cluster.site.path("dev/cluster.json")).unwrap();
    let files = fs::read_dir(cluster.site.path("dev/tokens")).unwrap();
    for token in files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap()).chain([token]) {
        assert!(!said.contains(token.trim().rsplit('.').next().unwrap()));
    }
    assert!(!said.contains(key));
}

#[tokio::test]
async fn a_workers_program_acts_as_that_worker() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 1 --workers 0").await;
    let token = cluster.site.arg("packers.token");
    cluster.cli(&format!("token create --role worker --name packer-* --out {token}")).await.exits(0);
    cluster.cli(&format!("worker --token-file {token} --echo")).await.complains(1, &["forbidden", "packer-*"]);

    let settle = format!(
        r#"{} txn submit settle --part 'shard-0={{"item":"sku","add":1}}' --completes $GAVEL_JOB_KEY --token $GAVEL_FENCING_TOKEN"#,
        env!("CARGO_BIN_EXE_gavel")
    );
    let worker = cluster.command(["worker", "--name", "packer-1", "--token-file", &token, "--", "sh", "-c", &settle]);
    let worker = Process::start(worker, cluster.site.path("worker.log"));
    let done = cluster.client().submit_job(job("j").at_most_once(), gavel_sdk::JobWait::Finished).await.unwrap();
    assert_eq!(done.state(), gavel_sdk::JobState::Succeeded, "{}", worker.output());
    cluster.client().get_transaction("settle").await.unwrap();
}

#[tokio::test]
async fn a_metric_follows_the_expiry_of_the_certificate_in_use() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    let token = cluster.token(Role::Viewer, "prometheus");
    let days_left = async || {
        let page = cluster.curl("GET", "/metrics", Some(&token), "").await.1;
        let expiry = page.lines().find_map(|line| line.strip_prefix("gavel_certificate_expiry_time_seconds "));
        let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        ((expiry.unwrap().parse::<f64>().unwrap() - now) / 86_400.0).round()
    };
    assert_eq!(days_left().await, 365.0);
    cluster.authority().issue_certificate("replica-1", &[], YEAR / 73).unwrap();
    until("it shows the new one", async || days_left().await == 5.0).await;
    until("the log warns", async || cluster.log("replica-1").contains("gavel certs renew")).await;
}

#[tokio::test]
async fn gateways_may_share_a_certificate_whose_name_ends_in_a_star() {
    let site = Site::claim();
    in_site(&site, "certs init --cluster c one").await.exits(0);
    in_site(&site, "certs issue pod-*").await.complains(1, &["only gateways"]);
    in_site(&site, "certs issue --gateway pod-*").await.exits(0);
    in_site(&site, "certs renew").await.exits(0);
    in_site(&site, "token create --role gateway --name * --out token").await.exits(0);
    let gateway = "gateway --check --cluster c --replicas localhost:1 --certs gavel-authority/pod-* --token-file token";
    for name in ["pod-7d9f-abcde", "pod-"] {
        in_site(&site, &format!("{gateway} --name {name}")).await.exits(0);
    }
    in_site(&site, &format!("{gateway} --name pod")).await.complains(1, &["not pod's"]);
}

#[tokio::test]
async fn only_its_owner_can_read_what_a_replica_or_a_shard_stores() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    cluster.commit(movement("t", &[(0, 1)])).await;
    let site = &cluster.site;
    cluster.cli(&format!("cluster backup {}", site.path("backup").display())).await.exits(0);
    in_site(site, "cluster init --data formatted --name a").await.exits(0);
    let peers = format!("a={},b={},c={}", site.address(50), site.address(51), site.address(52));
    let restore = format!(
        "cluster restore backup --drill --data restored --witness w --name a --peers {peers} --now {}",
        crate::disaster::now()
    );
    in_site(site, &restore).await.exits(0);
    for node in ["replica-1", "shard-0"] {
        cluster.kill(node).await;
    }

    let mut find = std::process::Command::new("find");
    find.current_dir(site.path("")).args(["dev/replica-1", "dev/shard-0", "formatted", "restored", "-perm", "/077"]);
    assert_eq!(run(find).await.exits(0).stdout, "");
}
