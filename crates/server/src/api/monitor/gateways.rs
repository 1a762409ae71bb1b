//! The gateways that run by themselves, as the status and the console show them.
//!
//! A gateway tells each replica only whether that one is its home, so the replicas' views are merged.

use std::collections::BTreeMap;

use gavel_core::{LinkedGateway, Replica};
use gavel_proto::GatewayView;

use super::words::list;

/// Those that have links to this replica, which is called `own_name`.
pub(in crate::api) fn linked(replica: &Replica, own_name: &str) -> Vec<GatewayView> {
    let view = |LinkedGateway { id, report, is_silent, .. }| GatewayView {
        name: id.name.to_string(),
        address: id.address.to_string(),
        zone: (!id.zone.is_empty()).then(|| id.zone.to_string()),
        home: (report.is_home && !is_silent).then(|| own_name.into()),
        streams: report.streams as u64,
        delay_ms: report.delay.as_micros() as f64 / 1000.0,
        draining: report.is_draining,
        silent: is_silent,
        version: id.build.release.into(),
        newest_cluster_version: id.build.newest.0,
    };
    merge(replica.gateways().into_iter().filter(|gateway| !gateway.id.is_embedded).map(view))
}

/// One view of each gateway, in order of name: the first that names a home, or else the first that is not silent.
pub(super) fn merge(views: impl IntoIterator<Item = GatewayView>) -> Vec<GatewayView> {
    let rank = |view: &GatewayView| (view.home.is_some(), !view.silent);
    let mut best = BTreeMap::<String, GatewayView>::new();
    for view in views {
        if best.get(&view.name).is_none_or(|known| rank(known) < rank(&view)) {
            best.insert(view.name.clone(), view);
        }
    }
    best.into_values().collect()
}

pub(super) fn warnings(gateways: &[GatewayView]) -> impl Iterator<Item = String> + use<> {
    let names = |wanted: fn(&GatewayView) -> bool| {
        Some(list(gateways.iter().filter(|it| wanted(it)).map(|it| &it.name))).filter(|names| !names.is_empty())
    };
    let silent = names(|it| it.silent).map(|names| {
        format!("Nothing is heard from {names}. A silent gateway is paused or cut off, or its machine is gone.")
    });
    let draining = names(|it| it.draining && !it.silent).map(|names| {
        format!("Streams are being moved off {names}. A gateway drains when it stops, or is far slower than the rest.")
    });
    silent.into_iter().chain(draining)
}
