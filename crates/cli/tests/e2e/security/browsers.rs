//! A replica without security listens on loopback, where any page in its user's browser can send it requests.

use gavel_sdk::JobState;

use super::*;

async fn status_of(url: String, body: Option<&'static [u8]>, headers: &[(&str, &str)]) -> u16 {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = body.map_or_else(|| client.get(&url), |body| client.post(&url).body(body));
    let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
    request.send().await.unwrap().status().as_u16()
}

#[tokio::test]
async fn another_sites_page_can_change_nothing() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let (client, base) = (cluster.client(), cluster.http("replica-1").0);
    client.enqueue(job("j")).await.unwrap();
    // A browser sends both without asking first, and gRPC's handlers look at neither the version nor the content type.
    let cancels: [(_, &[u8]); 2] =
        [("/gavel.v1.Gavel/CancelJob", b"\0\0\0\0\x03\x0a\x01j"), ("/v1/jobs/j/cancel", b"")];
    for (path, body) in cancels {
        for origin in ["https://evil.example", "null", "http://127.0.0.1:1"] {
            let headers = [("origin", origin), ("content-type", "text/plain")];
            let status = status_of(format!("{base}{path}"), Some(body), &headers).await;
            assert_eq!((client.get_job("j").await.unwrap().state(), status), (JobState::Waiting, 403), "{path}");
        }
    }
    // The console, directly and behind a proxy.
    let proxied = [("origin", "https://proxy.example"), ("sec-fetch-site", "same-origin")];
    for headers in [&[("origin", &*base)][..], &proxied] {
        assert_eq!(status_of(format!("{base}/v1/jobs/j/cancel"), Some(b""), headers).await, 200);
    }
}

#[tokio::test]
async fn a_page_whose_name_is_pointed_at_loopback_can_read_nothing() {
    let mut cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let url = cluster.http("replica-1").0 + "/v1/status";
    let as_host = async |host| status_of(url.clone(), None, &[("host", host)]).await;
    for host in ["evil.example:7401", "127.0.0.1.evil.example", "localhost.evil.example"] {
        assert_eq!(as_host(host).await, 403, "{host}");
    }
    for host in ["localhost:7401", "127.0.0.1", "[::1]:7401"] {
        assert_eq!(as_host(host).await, 200, "{host}");
    }
    cluster.kill("replica-1").await;
    cluster.restart_with("replica-1", &["--insecure"]);
    cluster.until_serving("replica-1").await;
    assert_eq!(as_host("gavel.example").await, 200);
}
