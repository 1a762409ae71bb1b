"""A Rust shard keeps its own records, and gives its `Feed` no receipts. The leadership moves, and work arrives for it.

No other process has its name, so it must claim again and go on. The control is work with no election before it.
"""

import os
import shutil
from pathlib import Path

from ..rig import Cluster, expect, need, shell, spawn, until

CORES, SECONDS = 4, 30
ROOT = Path(__file__).resolve().parents[2]
MANIFEST = f"""
package = {{ name = "feed", edition = "2024" }}
profile.dev.debug = false
[dependencies]
gavel-sdk.path = "{ROOT}/crates/sdk"
tokio = {{ version = "1", features = ["macros", "rt"] }}
"""
SHARD = """
use gavel_sdk::{Connection, Options, participant::Fence, shard::{Arrival, Feed}};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let connection = Connection::with_options(Options::new([std::env::var("GAVEL_ENDPOINTS")?]))?;
    let mut feed = Feed::new(&connection, "own", Fence::default());
    loop {
        match feed.next().await? {
            Arrival::MustClaim => feed.claim(0, false),
            Arrival::Opened { .. } => {}
            Arrival::Deliveries(deliveries) => println!("{deliveries:?}"),
        }
    }
}
"""


def build_the_shard():
    """The first build takes about 90 s, so it is kept."""
    target = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "feed-shard"
    Path("src").mkdir()
    Path("src/main.rs").write_text(SHARD)
    Path("Cargo.toml").write_text(MANIFEST)
    shutil.copy(ROOT / "Cargo.lock", "Cargo.lock")
    shell(f"cargo build --quiet --offline --target-dir '{target}'")
    return shutil.copy(target / "debug/feed", Path("feed").resolve())


def test():
    program = build_the_shard()
    cluster = Cluster(3)
    node = cluster.without(cluster.leader())[0]
    shard, log = spawn("own", program=program, GAVEL_ENDPOINTS=node.address), Path("own.log")
    until("the shard", lambda: cluster.has_shard("own"))

    def survives_work(key):
        until("it to be saved", lambda: node.transact(key, {"own": 1}, wait="saved")[0] in (200, 202))
        until("the work", lambda: shard.poll() is not None or f'"{key}"' in log.read_text())
        return shard.poll() is None

    need(survives_work("control"), "the shard stopped with no election")
    cluster.lead(node)
    expect(survives_work("later"), f"the only process of its name stopped: {log.read_text().splitlines()[-1]}")
