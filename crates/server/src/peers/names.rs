//! Looks up peers' addresses, so that a name server that is away does not keep apart replicas that can reach each other.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Arc, Mutex},
    time::Duration,
};

use crate::machine::spawn;

/// How long a dial waits for a fresh answer if it has an earlier one. A later answer serves the next dial.
const FRESH_WITHIN: Duration = Duration::from_millis(100);
/// Far more than a group has members.
const MOST_NAMES: usize = 1024;
const POISONED: &str = "nothing panics under this lock";

#[derive(Default)]
struct Known {
    addresses: Vec<SocketAddr>,
    is_being_looked_up: bool,
}

#[derive(Default)]
pub(crate) struct Names(Arc<Mutex<BTreeMap<String, Known>>>);

impl Names {
    pub(super) fn resolve(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        match name.parse() {
            Ok(address) => Ok(vec![address]),
            Err(_) => self.resolve_by(name, |name| Ok(name.to_socket_addrs()?.collect())),
        }
    }

    fn resolve_by(
        &self,
        name: &str,
        look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let mut names = self.0.lock().expect(POISONED);
        let Some(known) = names.get_mut(name) else {
            drop(names);
            let addresses = look_up(name)?;
            let mut names = self.0.lock().expect(POISONED);
            if names.len() < MOST_NAMES {
                names.entry(name.into()).or_default().addresses.clone_from(&addresses);
            }
            return Ok(addresses);
        };
        let earlier = known.addresses.clone();
        if std::mem::replace(&mut known.is_being_looked_up, true) {
            return Ok(earlier);
        }
        drop(names);
        let ((answer, answered), names, name) = (crossbeam_channel::bounded(1), self.0.clone(), name.to_owned());
        spawn("look-up", move || {
            let found = look_up(&name);
            let mut names = names.lock().expect(POISONED);
            let known = names.entry(name).or_default();
            known.is_being_looked_up = false;
            if let Ok(addresses) = found {
                known.addresses.clone_from(&addresses);
                _ = answer.send(addresses);
            }
        });
        Ok(answered.recv_timeout(FRESH_WITHIN).unwrap_or(earlier))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_name_server_leaves_the_last_answer_and_its_late_one_serves_the_next_dial() {
        let names = Names::default();
        let [first, moved] = [1, 2].map(|port| vec![SocketAddr::from(([127, 0, 0, 1], port))]);
        let (answer, answers) = crossbeam_channel::unbounded();
        let resolve = || {
            let answers = answers.clone();
            names.resolve_by("peer:1", move |_| answers.recv().map_err(io::Error::other)).unwrap()
        };
        answer.send(first.clone()).unwrap();
        assert_eq!([resolve(), resolve(), resolve()], [&first; 3].map(Vec::clone));
        answer.send(moved.clone()).unwrap();
        while resolve() != moved {
            std::thread::yield_now();
        }
    }
}
