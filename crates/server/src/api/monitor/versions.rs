//! Which releases the replicas and gateways run, and whether an upgrade is unfinished.

use std::collections::BTreeMap;

use gavel_proto::{Condition, GatewayView, ReplicaView};

use super::words::list;

/// Who runs each build, which is known by its newest cluster version and its release. Only those in touch count.
pub(super) fn builds<'a>(
    replicas: &'a [ReplicaView],
    gateways: &'a [GatewayView],
) -> BTreeMap<(u32, &'a str), Vec<&'a String>> {
    let replicas = replicas.iter().filter(|it| !matches!(it.condition(), Condition::Silent | Condition::Removed));
    let replicas = replicas.map(|it| ((it.newest_cluster_version(), it.version()), &it.name));
    let gateways = gateways.iter().filter(|it| !it.silent);
    let gateways = gateways.map(|it| ((it.newest_cluster_version, it.version.as_str()), &it.name));
    let mut builds = BTreeMap::<_, Vec<_>>::new();
    replicas.chain(gateways).for_each(|(build, name)| builds.entry(build).or_default().push(name));
    builds
}

pub(super) fn warning(cluster_version: u32, replicas: &[ReplicaView], gateways: &[GatewayView]) -> Option<String> {
    let builds = builds(replicas, gateways);
    if builds.len() > 1 {
        let each =
            Vec::from_iter(builds.iter().map(|((_, release), names)| format!("{release} on {}", list(names.iter()))));
        return Some(format!("Versions are mixed: {}. Finish the rolling upgrade, or roll it back.", each.join("; ")));
    }
    let &(newest, release) = builds.keys().next()?;
    (newest > cluster_version).then(|| {
        format!(
            "The cluster version is {cluster_version}, and {release} supports {newest}. Once you will not roll back, \
             run `gavel cluster upgrade`."
        )
    })
}
