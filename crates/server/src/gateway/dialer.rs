//! Keeps a gateway's link to every replica open, so that changing its home needs no new connection.

mod allegiance;
mod source;
mod testimony;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use gavel_core::{ClusterVersion, Name};
use gavel_gateway::{LinkId, tuning::LINK_TIMEOUT};
use gavel_proto::{Code, Directory, Problem, limits};
use gavel_sdk::{Credentials, Options};
use tokio::{net::TcpStream, runtime, sync::watch, time::sleep};
use tokio_stream::StreamExt;
use tonic::transport::Channel;

use self::allegiance::Allegiance;
use super::{
    GatewayHandle, Link,
    parts::{Arrival, WithParts},
};
use crate::tcp;

/// The mean pause before connecting again to a replica that was lost.
const RECONNECT_AFTER: Duration = Duration::from_millis(100);
/// The same for one that has refused the link, or that another link reaches under another address.
const AFTER_REFUSAL: Duration = Duration::from_secs(2);
/// The same for one that the latest list leaves out, and that may have been removed.
const WHEN_UNLISTED: Duration = Duration::from_secs(1);
/// Well within the half second for which a connection outlasts its CA.
const CHECK_CREDENTIALS_EVERY: Duration = Duration::from_millis(100);
/// Room for the largest group and all of its replacements.
const ADDRESSES_REMEMBERED: usize = 32;
/// The longest that a live replica may take over a proxied request.
const PROXIED_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Dialer {
    runtime: runtime::Handle,
    gateway: GatewayHandle,
    options: Options,
    addresses: Mutex<Addresses>,
    allegiance: Mutex<Allegiance>,
    /// The ids of the tokens that any replica has said are revoked.
    pub(crate) revoked: watch::Sender<BTreeSet<Name>>,
    /// Why this gateway must stop, once a replica has said that the cluster's version is beyond this build's.
    too_old: watch::Sender<Option<String>>,
}

#[derive(Default)]
struct Addresses {
    /// What a replica listed last. It lists only those that it has heard from since it started.
    listed: Vec<String>,
    /// What any replica has listed since one that served listed every member, newest first.
    remembered: Vec<String>,
    /// Those that have a task.
    dialed: BTreeSet<String>,
    /// The link that is up to each replica, by the replica's name.
    linked: BTreeMap<String, LinkId>,
    /// See [`Linked::channel`]. A link that has been succeeded keeps its own, since it may still be the home.
    channels: BTreeMap<LinkId, Channel>,
    /// The links that were opened with earlier credentials. Each serves on until another reaches its replica.
    outdated: BTreeSet<LinkId>,
}

impl Addresses {
    /// The home goes last, or it would move from one outdated link to the next.
    fn can_do_without(&self, link: LinkId, home: Option<LinkId>) -> bool {
        let is_succeeded = self.outdated.contains(&link) && self.linked.values().all(|&linked| linked != link);
        is_succeeded && (home != Some(link) || self.outdated.len() == 1)
    }

    fn take_list(&mut self, list: &[String], is_whole: bool) {
        self.listed = list.to_vec();
        self.remembered.retain(|address| !is_whole && !list.contains(address));
        self.remembered.splice(..0, list.iter().cloned());
        self.remembered.truncate(ADDRESSES_REMEMBERED);
    }
}

/// A replica that a link reaches.
#[derive(Clone)]
pub(crate) struct Linked {
    pub(crate) link: LinkId,
    /// A second connection, made when first used, so that a long listing never delays the link. It is dropped with the
    /// link, which is what notices a dead connection.
    pub(crate) channel: Channel,
}

impl Dialer {
    /// It finds the other replicas through those in `replicas`. Fails only if one of those is not an address.
    pub(crate) fn start(
        runtime: runtime::Handle,
        gateway: GatewayHandle,
        replicas: Vec<String>,
        credentials: Credentials,
        local_address: Option<IpAddr>,
    ) -> Result<Arc<Self>, Problem> {
        let configure_socket = |socket: &TcpStream| {
            tcp::send_bursts_at_once(socket.into());
            tcp::resend_early(socket.into());
        };
        let options = Options { credentials, local_address, configure_socket, ..Options::new(replicas) };
        for address in &options.endpoints {
            options.grpc(address, LINK_TIMEOUT)?;
        }
        let dialer = Arc::new(Self {
            runtime,
            gateway,
            allegiance: Mutex::new(Allegiance::new(&options.endpoints)),
            options,
            addresses: Mutex::default(),
            revoked: Default::default(),
            too_old: Default::default(),
        });
        dialer.dial_new(&dialer.options.endpoints);
        Ok(dialer)
    }

    async fn options_for(&self, address: &str) -> Options {
        let local_address = async { source::towards(address, self.options.local_address?).await }.await;
        Options { local_address, ..self.options.clone() }
    }

    fn addresses(&self) -> MutexGuard<'_, Addresses> {
        self.addresses.lock().expect("nothing panics under this lock")
    }

    /// The replica of [`gavel_gateway::Gateway::best_link`].
    pub(crate) fn best_replica(&self) -> Option<Linked> {
        let addresses = self.addresses();
        let link = self.gateway.with(|gateway| gateway.best_link())?;
        Some(Linked { link, channel: addresses.channels.get(&link)?.clone() })
    }

    /// Completes, with the reason, if the cluster turns out to be at a version that this build does not support.
    pub(crate) async fn too_old(&self) -> String {
        let found = self.too_old.subscribe().wait_for(Option::is_some).await.map(|why| why.clone());
        found.ok().flatten().expect("the sender is in self")
    }

    fn dial_new(self: &Arc<Self>, addresses: &[String]) {
        for address in addresses.iter().filter(|&address| self.addresses().dialed.insert(address.clone())) {
            self.runtime.spawn(self.clone().keep_linked(address.clone()));
        }
    }

    async fn keep_linked(self: Arc<Self>, address: String) {
        let mut last_complaint = None;
        loop {
            let (edition, link) = (self.options.credentials.edition(), self.gateway.open_link());
            let id = link.id;
            let ended = self.runtime.spawn(self.clone().run_link(link, address.clone()));
            let credentials_change = async {
                while self.options.credentials.edition() == edition {
                    sleep(CHECK_CREDENTIALS_EVERY).await;
                }
            };
            let problem = tokio::select! {
                Ok(problem) = ended => problem,
                () = credentials_change => {
                    self.addresses().outdated.insert(id);
                    continue;
                }
            };
            if self.forget_if_unwanted(&address) {
                return;
            } else if self.options.credentials.edition() != edition {
                continue;
            }

            let is_refusal = !problem.code().is_retryable();
            if last_complaint.replace(problem.code()) != Some(problem.code()) && problem.code() != Code::Conflict {
                tracing::warn!(address, why = problem.detail, "no link to a replica");
            }
            let pause = if is_refusal || problem.code() == Code::Conflict {
                AFTER_REFUSAL
            } else if self.options.endpoints.contains(&address) || self.addresses().listed.contains(&address) {
                RECONNECT_AFTER
            } else {
                WHEN_UNLISTED
            };
            sleep(pause.mul_f64(0.5 + fastrand::f64())).await;
        }
    }

    /// Returns why it ended.
    async fn run_link(self: Arc<Self>, link: Arc<Link>, address: String) -> Problem {
        let lineage = watch::Sender::new(0);
        let Err(problem) = tokio::select! {
            ended = self.relay(&link, &address, &lineage) => ended,
            never = self.testify(&address, lineage.subscribe()) => Ok(never),
            timed_out = self.time_out(link.id) => Err(timed_out),
        };
        link.close();
        let mut addresses = self.addresses();
        addresses.linked.retain(|_, linked| *linked != link.id);
        addresses.channels.remove(&link.id);
        addresses.outdated.remove(&link.id);
        problem
    }

    fn forget_if_unwanted(&self, address: &String) -> bool {
        let mut addresses = self.addresses();
        let is_wanted = self.options.endpoints.contains(address) || addresses.remembered.contains(address);
        !is_wanted && addresses.dialed.remove(address)
    }

    /// TCP's own retries back off for minutes, and a new connection notices a healed network much sooner.
    async fn time_out(&self, link: LinkId) -> Problem {
        while !self.gateway.with(|gateway| gateway.has_timed_out(link)) {
            let home = self.gateway.with(|gateway| gateway.best_link());
            if self.addresses().can_do_without(link, home) {
                return Problem::new(Code::Conflict, "a link with newer credentials has taken its place");
            }
            sleep(LINK_TIMEOUT / 4).await;
        }
        Problem::new(Code::NoQuorum, "it has fallen silent")
    }

    async fn relay(
        self: &Arc<Self>,
        link: &Arc<Link>,
        address: &str,
        lineage: &watch::Sender<u64>,
    ) -> Result<std::convert::Infallible, Problem> {
        let options = self.options_for(address).await;
        let mut client = options.grpc(address, LINK_TIMEOUT)?.max_decoding_message_size(4 * limits::FRAME_BYTES);
        let mut frames = WithParts::new(client.link(link.frames()).await?.into_inner());
        while let Some(arrival) = frames.next().await {
            let Arrival::Whole(frame) = arrival else {
                self.gateway.with(|gateway| gateway.take_part_of_frame(link.id));
                continue;
            };
            let frame = frame?;
            if let Some(status) = &frame.status {
                self.allegiance.lock().expect("nothing panics under this lock").check(address, status)?;
                lineage.send_if_modified(|known| std::mem::replace(known, status.lineage) != status.lineage);
            }
            if let Some(directory) = &frame.directory {
                let is_serving = frame.status.as_ref().is_some_and(|status| status.unavailable.is_none());
                let channel = options.channel(address, PROXIED_REQUEST_TIMEOUT)?;
                self.take_directory(link.id, channel, directory, is_serving)?;
            }
            link.take_frame(frame);
        }
        Err(Problem::new(Code::NoQuorum, "it has closed the link"))
    }

    fn take_directory(
        self: &Arc<Self>,
        link: LinkId,
        channel: Channel,
        directory: &Directory,
        is_serving: bool,
    ) -> Result<(), Problem> {
        let version = ClusterVersion(directory.cluster_version);
        if version > ClusterVersion::NEWEST {
            let why = format!("the cluster is at {}; upgrade gavel", version.beyond_this_build());
            self.too_old.send_replace(Some(why.clone()));
            return Err(Problem::new(Code::Invalid, why));
        }
        {
            let mut addresses = self.addresses();
            if addresses.linked.get(&directory.replica).is_some_and(|first| addresses.outdated.contains(first)) {
                addresses.linked.remove(&directory.replica);
            }
            if *addresses.linked.entry(directory.replica.clone()).or_insert(link) != link {
                return Err(Problem::new(Code::Conflict, "another address leads to the same replica"));
            }
            addresses.channels.entry(link).or_insert(channel);
            addresses.take_list(&directory.replicas, is_serving && directory.has_every_replica);
        }
        self.dial_new(&directory.replicas);
        self.revoked.send_if_modified(|revoked| {
            let known = revoked.len();
            revoked.extend(directory.revoked.iter().map(Name::from));
            revoked.len() > known
        });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_forgotten_only_for_a_list_of_every_member() {
        let mut addresses = Addresses::default();
        addresses.take_list(&["a".into(), "b".into()], true);
        addresses.take_list(&["a".into()], false);
        assert_eq!(addresses.remembered, ["a", "b"]);
        addresses.take_list(&["a".into(), "c".into()], true);
        assert_eq!(addresses.remembered, ["a", "c"]);
    }
}
