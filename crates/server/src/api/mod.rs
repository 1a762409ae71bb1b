//! The public API: gRPC and HTTP/JSON on one port, both over the same [`Service`] and the [`Monitor`] that watches it.

mod access;
mod backup;
mod cork;
mod decode;
mod doorman;
mod drain;
mod exchange;
mod failure;
mod gate;
mod grpc;
mod http;
mod members;
mod monitor;
mod service;
mod stopwatches;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Context;
use axum::middleware;
use gavel_proto::limits;
use gavel_storage::KeyStore;
use tokio::net::TcpSocket;
use tonic::service::Routes;
use tonic_health::{ServingStatus, server::HealthReporter};

use crate::{Config, group::Group, handle::Handle, tcp};
use access::{Passes, Policy};
pub(crate) use gate::most_connections;
use grpc::gavel_server::{GavelServer, SERVICE_NAME};
use monitor::Monitor;
use service::Service;

/// When a replica fails, thousands of its clients arrive here at once.
const ACCEPT_BACKLOG: u32 = 16_384;
/// Anybody may send one, and all that it holds is the name of a service.
const HEALTH_CHECK_BYTES: usize = 256;
/// It holds the name of a file or a symbol, and its answer repeats it.
const REFLECTION_REQUEST_BYTES: usize = 1024;
const REPORT_HEALTH_EVERY: Duration = Duration::from_millis(100);

/// Dials are refused until [`serve`] listens.
pub(crate) fn bind(address: SocketAddr) -> anyhow::Result<TcpSocket> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        tcp::send_bursts_at_once((&socket).into());
        socket.bind(address).map(|()| socket)
    };
    bind().with_context(|| cannot_listen(address))
}

fn cannot_listen(address: SocketAddr) -> String {
    format!("cannot listen on {address}; free that port, or choose another with --listen")
}

/// `address` is where clients reach this replica.
pub(crate) async fn serve(
    socket: TcpSocket,
    core: Handle,
    keys: KeyStore,
    group: Arc<Group>,
    config: &Config,
    address: String,
) -> anyhow::Result<()> {
    doorman::wait_to_open(&core).await;
    let listener = socket.listen(ACCEPT_BACKLOG).with_context(|| cannot_listen(config.listen))?;
    tcp::acknowledge_with_answers((&listener).into());
    let trust = group.trust.clone();
    let policy = match trust.clone() {
        Some(trust) => Policy::Tokens(Passes::start(group.cluster.clone(), trust, core.revoked())),
        None if config.security.insecure => Policy::Insecure,
        None => Policy::Loopback,
    };
    let service = Arc::new(Service::new(core, keys, group));
    let monitor = Arc::new(Monitor::new(service.clone(), address, config.data.clone()));
    let (reporter, health) = tonic_health::server::health_reporter();
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(gavel_proto::DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let grpc = Routes::new(
        GavelServer::new(grpc::Grpc { service: service.clone(), monitor: monitor.clone() })
            .max_decoding_message_size(limits::FRAME_BYTES),
    )
    .add_service(health.max_decoding_message_size(HEALTH_CHECK_BYTES))
    .add_service(reflection().build_v1()?.max_decoding_message_size(REFLECTION_REQUEST_BYTES))
    .add_service(reflection().build_v1alpha()?.max_decoding_message_size(REFLECTION_REQUEST_BYTES));
    let guard = middleware::from_fn_with_state(policy, access::guard);
    // Without the last step, each request would build its route anew.
    let routes =
        grpc.into_axum_router().merge(http::router(service.clone(), monitor.clone())).layer(guard).with_state(());

    let doorman = doorman::Doorman::default();
    tokio::select! {
        () = gate::serve(&listener, &doorman, routes, trust) => unreachable!("it never completes"),
        () = doorman.keep(&listener, &service.core) => unreachable!("it never completes"),
        () = monitor.keep_watch() => unreachable!("it never completes"),
        () = report_health(reporter, &service) => unreachable!("it never completes"),
    }
}

async fn report_health(reporter: HealthReporter, service: &Service) {
    let mut reported = None;
    loop {
        let status =
            if service.check_ready().await.is_ok() { ServingStatus::Serving } else { ServingStatus::NotServing };
        if reported.replace(status) != Some(status) {
            reporter.set_service_status("", status).await;
            reporter.set_service_status(SERVICE_NAME, status).await;
        }
        tokio::time::sleep(REPORT_HEALTH_EVERY).await;
    }
}
