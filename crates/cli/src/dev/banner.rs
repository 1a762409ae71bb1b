//! What `gavel dev` prints once the cluster is up.

use std::env;

use super::{
    home::Home,
    plan::{Kind, Node},
};
use crate::{endpoints::DEV_ENDPOINTS, output::table};

pub fn text(nodes: &[Node], home: &Home) -> String {
    let rows =
        nodes.iter().map(|node| format!("  {}\t{}\t{}", node.name, node.pid, node.http.as_deref().unwrap_or("")));
    let nodes_table = table(["  NODE\tPID\tHTTP".to_owned()].into_iter().chain(rows));
    let console = nodes[0].http.as_deref().unwrap_or_default();
    let commands = suggestions(nodes, home).join("\n").replace('\n', "\n  ");
    format!(
        "Gavel is up. Data, logs/ and cluster.json are in {}\n\n{nodes_table}\n\n\
         The console is at {console}, and on every other replica or gateway.\n\n\
         Try these in another terminal, in order:\n\n  {commands}\n\n\
         Then kill the leader, and repeat the order at another replica: the answer is the same, with no second effect.\n\
         Ctrl-C stops everything.",
        home.path().display(),
    )
}

/// Lines of shell that work on this very cluster, whatever its shape.
fn suggestions(nodes: &[Node], home: &Home) -> Vec<String> {
    let of_kind = |kind| nodes.iter().filter(move |node| node.kind == kind);
    let replicas: Vec<_> = of_kind(Kind::Replica).filter_map(Node::address).collect();
    let (api, gavel) = (format!("{}/v1", nodes[0].http.as_deref().unwrap_or_default()), own_name(&nodes[0]));
    let is_secure = api.starts_with("https");
    let credentials = r#" --cacert "$GAVEL_CA_FILE" --oauth2-bearer "$(cat "$GAVEL_TOKEN_FILE")""#;
    let curl = format!("curl -sw '\\n'{}", if is_secure { credentials } else { "" });
    let put = |path: &str, body: &str| format!("{curl} -X PUT '{api}/{path}' -d '{body}'");
    let part = |shard: &Node, add: i32| {
        format!(r#"{{"shard": "{}", "payload": {{"item": "sku-1", "add": {add}}}}}"#, shard.name)
    };

    let mut lines = Vec::new();
    if is_secure {
        lines.push("# Be the admin. The same folder has a client's token and a viewer's.".into());
        lines.push(format!("export GAVEL_CA_FILE={}", quoted(&home.ca_file().to_string_lossy())));
        lines.push(format!("export GAVEL_TOKEN_FILE={}", quoted(&home.token_of("admin").to_string_lossy())));
    }
    let shards: Vec<_> = of_kind(Kind::Shard).take(2).collect();
    if let Some(&first) = shards.first() {
        lines.push(format!("# Put 10 in stock on {}.", first.name));
        lines.push(put("transactions/restock-1", &format!("{{\n  \"parts\": [{}]}}", part(first, 10))));
        lines.push("# Take 3 of them and enqueue a shipping job: all of it happens, or none.".into());
        let parts: Vec<_> = shards.iter().zip([-3, 3]).map(|(shard, add)| part(shard, add)).collect();
        let job = r#"{"key": "ship-1", "queue": "default", "payload": {"order": 1}}"#;
        let order = format!("{{\n  \"parts\": [{}],\n  \"jobs\": [{job}]}}", parts.join(",\n            "));
        lines.push(put("transactions/order-1?wait=applied", &order));
        lines.push("# See what is left, and how the job went.".into());
        lines.extend(first.http.iter().map(|http| format!("curl -sw '\\n' {http}/stock/sku-1")));
        lines.push(format!("{curl} {api}/jobs/ship-1"));
        lines.push("# The same cluster from the command line.".into());
    }
    if DEV_ENDPOINTS.split(',').next() != Some(replicas[0]) {
        lines.push(format!("export GAVEL_ENDPOINTS={}", replicas.join(",")));
    }
    let wait = if of_kind(Kind::Worker).next().is_some() { " --wait finished" } else { "" };
    lines.push(format!(r#"{gavel} job submit hello-1 --payload '"hello"'{wait}"#));
    lines.push(format!("{gavel} cluster status"));
    lines
}

/// How to run this program from a shell.
fn own_name(node: &Node) -> String {
    let path = &node.argv[0];
    let on_path = which::which("gavel").ok().and_then(|found| found.canonicalize().ok());
    if on_path.is_some() && on_path == env::current_exe().ok() { "gavel".into() } else { quoted(path) }
}

fn quoted(path: &str) -> String {
    if path.chars().all(|c| c.is_ascii_alphanumeric() || "/._-".contains(c)) {
        path.into()
    } else {
        format!("'{}'", path.replace('\'', r"'\''"))
    }
}
