//! Backups that overlap, or that stop halfway.

use std::fs;

use gavel_sdk::JobSpec;
use tokio::{
    io::{AsyncReadExt, copy},
    net::{TcpListener, TcpStream},
    sync::watch,
};

use crate::harness::*;

/// A replica with a backup of 900 kB, and a proxy to it that holds each connection's answers after 600 kB.
struct Scene {
    cluster: Cluster,
    file: String,
    proxy: String,
    is_released: watch::Sender<bool>,
}

impl Scene {
    async fn start() -> Self {
        let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
        cluster.client().enqueue(JobSpec::new("unserved", vec![b'x'; 900_000])).await.unwrap();
        let file = cluster.site.arg("latest.backup");
        cluster.cli(&format!("cluster backup {file}")).await.exits(0);

        let (listener, replica) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), cluster.endpoints().remove(0));
        let (proxy, (is_released, released)) = (listener.local_addr().unwrap().to_string(), watch::channel(false));
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let (mut requests, mut to_client) = client.into_split();
                let (mut answers, mut to_replica) =
                    TcpStream::connect(replica.trim_start_matches("http://")).await.unwrap().into_split();
                let mut released = released.clone();
                tokio::spawn(async move { copy(&mut requests, &mut to_replica).await });
                tokio::spawn(async move {
                    copy(&mut (&mut answers).take(600_000), &mut to_client).await?;
                    let _ = released.wait_for(|&is_released| is_released).await;
                    copy(&mut answers, &mut to_client).await
                });
            }
        });
        Self { cluster, file, proxy, is_released }
    }

    async fn back_up_through_the_proxy(&self, options: &str) -> Run {
        let Self { cluster, file, proxy, .. } = self;
        cluster.cli(&format!("cluster backup {file} --endpoints {proxy} --retry-for 30s {options}")).await
    }

    fn partial(&self) -> String {
        format!("{}.partial", self.file)
    }
}

#[tokio::test]
async fn a_second_backup_to_the_same_file_is_refused_and_harms_neither_the_first_nor_the_last() {
    let scene = Scene::start().await;
    let last = fs::read(&scene.file).unwrap();
    let second = async {
        until("the first is halfway", async || fs::metadata(scene.partial()).is_ok_and(|file| file.len() > 0)).await;
        scene.cluster.cli(&format!("cluster backup {}", scene.file)).await.complains(1, &["another backup"]);
        assert!(fs::read(&scene.file).unwrap() == last);
        scene.is_released.send_replace(true);
    };
    tokio::join!(scene.back_up_through_the_proxy(""), second).0.exits(0);
    scene.cluster.cli(&format!("cluster verify {}", scene.file)).await.exits(0);
}

#[tokio::test]
async fn a_backup_that_stops_halfway_ends_at_its_timeout_and_leaves_the_last_one() {
    let scene = Scene::start().await;
    let last = fs::read(&scene.file).unwrap();
    scene.back_up_through_the_proxy("--timeout 3s").await.complains(7, &["the file is as it was"]);
    assert!(fs::read(&scene.file).unwrap() == last && !fs::exists(scene.partial()).unwrap());
}

#[tokio::test]
async fn a_backup_replaces_no_pipe_and_no_link() {
    let Scene { cluster, file, .. } = Scene::start().await;
    let [pipe, link] = ["pipe", "link"].map(|name| cluster.site.arg(name));
    nix::unistd::mkfifo(pipe.as_str(), nix::sys::stat::Mode::S_IRWXU).unwrap();
    std::os::unix::fs::symlink(file, &link).unwrap();
    for path in [&pipe, &link, "-"] {
        cluster.cli(&format!("cluster backup {path}")).await.complains(1, &["not a regular file"]);
    }
}

#[tokio::test]
async fn a_replica_that_is_behind_a_backup_cannot_continue_it() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let [whole, next] = ["whole", "next"].map(|name| cluster.site.arg(name));
    cluster.client().enqueue(job("early")).await.unwrap();
    // A replica's disk learns that an entry is committed only with a later one.
    cluster.client().enqueue(job("later")).await.unwrap();
    cluster.until_converged().await;
    cluster.kill("replica-3").await;
    cluster.client().enqueue(job("missed")).await.unwrap();
    cluster.cli(&format!("cluster backup {whole}")).await.exits(0);
    cluster.kill("replica-1").await;
    cluster.kill("replica-2").await;
    cluster.restart("replica-3");
    cluster.until_status("replica-3", "has read its log", |status| status.applied_operations > 0).await;

    let continued = cluster.cli(&format!("cluster backup {next} --since {whole} --replica replica-3")).await;
    continued.complains(1, &["is older than"]);
    assert!(!fs::exists(next).unwrap());
}
