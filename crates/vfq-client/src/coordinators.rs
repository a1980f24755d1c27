//! A session's links to the coordinators, and the route to each owner.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use vfq_core::assignment::{MAX_COORDINATORS_PER_OWNER, select_coordinators};
use vfq_core::ids::OwnerId;
use vfq_core::keys::{PublicKey, SecretKey};
use vfq_core::state::RegistryState;
use vfq_net::{Endpoint, Link, LinkOptions};

/// How long a coordinator that sent nothing for a query is asked second.
const DEMOTION_PERIOD: Duration = Duration::from_secs(5);

/// An owner's coordinators as indexes, the primary first. If there are fewer, the last repeats.
type Route = [u16; MAX_COORDINATORS_PER_OWNER];

/// Keeps a [`RoutingTable`] in step with the registry state.
pub(crate) struct Coordinators {
    key: SecretKey,
    link_options: LinkOptions,
    bootstrap_endpoints: Mutex<Vec<Endpoint>>,
    table: Mutex<Arc<RoutingTable>>,
    links_reopened: Notify,
}

/// The coordinators of one registry state.
#[derive(Default)]
pub(crate) struct RoutingTable {
    /// The enrolled coordinators, then any other configured ones. Only the former see queries.
    pub peers: Vec<Arc<Peer>>,
    enrolled_count: usize,
    /// Indexed by owner id. Empty if no coordinator is enrolled.
    routes: Vec<Route>,
    coordinators_per_owner: usize,
}

/// One coordinator.
pub(crate) struct Peer {
    pub link: Link,
    demoted_until: Mutex<Option<Instant>>,
}

impl Coordinators {
    pub fn new(
        key: SecretKey,
        link_options: LinkOptions,
        bootstrap_endpoints: Vec<Endpoint>,
    ) -> Self {
        let coordinators = Self {
            key,
            link_options,
            bootstrap_endpoints: Mutex::new(bootstrap_endpoints),
            table: Mutex::default(),
            links_reopened: Notify::new(),
        };
        let peers = coordinators.connect_peers(Vec::new(), &[]);
        *coordinators.table.lock() = Arc::new(RoutingTable { peers, ..RoutingTable::default() });
        coordinators
    }

    pub fn get_table(&self) -> Arc<RoutingTable> {
        self.table.lock().clone()
    }

    /// Opens a further connection to `endpoint`.
    pub fn open_link(&self, endpoint: Endpoint) -> Link {
        Link::new(endpoint, self.key.clone(), self.link_options.clone())
    }

    /// Replaces every link. The earlier ones close once nothing uses them.
    pub fn reopen_links(&self) {
        let mut table = self.table.lock();
        let enrolled = table.get_enrolled_peers().iter().map(|peer| peer.link.endpoint().clone());
        let (peers, routes) = (self.connect_peers(enrolled.collect(), &[]), table.routes.clone());
        *table = Arc::new(RoutingTable { peers, routes, ..**table });
        self.links_reopened.notify_waiters();
    }

    /// Runs `request` on the table, and restarts it after each [`Self::reopen_links`], because its
    /// reply would wait behind the results that congest the earlier links.
    pub async fn run_on_current_links<F: Future>(
        &self,
        request: impl Fn(Arc<RoutingTable>) -> F,
    ) -> F::Output {
        loop {
            let links_reopened = self.links_reopened.notified();
            tokio::select! {
                biased;
                output = request(self.get_table()) => return output,
                () = links_reopened => {}
            }
        }
    }

    /// Removes the configured coordinators whose keys `fresh_state` does not list.
    pub fn prune_bootstrap_endpoints(&self, fresh_state: &RegistryState) {
        let enrolled = fresh_state.catalog().coordinators();
        let is_enrolled = |endpoint: &Endpoint| {
            enrolled.clone().any(|member| member.public_key == endpoint.public_key)
        };
        self.bootstrap_endpoints.lock().retain(is_enrolled);
    }

    /// Adopts the coordinators and owners of `state`. Links to unchanged coordinators stay open.
    pub fn update_table(&self, state: &RegistryState) {
        let enrolled: Vec<_> = (state.catalog().coordinators())
            .map(|member| Endpoint {
                address: member.address.into(),
                public_key: member.public_key,
            })
            .collect();
        let coordinators_per_owner = state.catalog().get_coordinators_per_owner();
        let mut table = self.table.lock();
        let known = table.get_enrolled_peers().iter().map(|peer| peer.link.endpoint());
        let mut others =
            table.peers[table.enrolled_count..].iter().map(|peer| peer.link.endpoint());
        if known.eq(&enrolled)
            && others.all(|other| self.bootstrap_endpoints.lock().contains(other))
            && table.coordinators_per_owner == coordinators_per_owner
            && table.routes.len() == state.owners().len()
        {
            return;
        }
        let keys = enrolled.iter().map(|endpoint| &endpoint.public_key);
        let routes = (state.owners())
            .filter_map(|record| {
                select_coordinators(record.id(), keys.clone(), coordinators_per_owner)
            })
            .map(|indexes| indexes.map(|index| index as u16))
            .collect();
        let enrolled_count = enrolled.len();
        let peers = self.connect_peers(enrolled, &table.peers);
        *table = Arc::new(RoutingTable { peers, enrolled_count, routes, coordinators_per_owner });
    }

    fn connect_peers(&self, mut endpoints: Vec<Endpoint>, open: &[Arc<Peer>]) -> Vec<Arc<Peer>> {
        for endpoint in self.bootstrap_endpoints.lock().iter() {
            if !endpoints.contains(endpoint) {
                endpoints.push(endpoint.clone());
            }
        }
        let connect_peer = |endpoint: Endpoint| {
            let existing = open.iter().find(|peer| *peer.link.endpoint() == endpoint);
            existing.cloned().unwrap_or_else(|| {
                Arc::new(Peer { link: self.open_link(endpoint), demoted_until: Mutex::default() })
            })
        };
        endpoints.into_iter().map(connect_peer).collect()
    }
}

impl RoutingTable {
    pub fn get_enrolled_peers(&self) -> &[Arc<Peer>] {
        &self.peers[..self.enrolled_count]
    }

    /// Returns the link to the enrolled coordinator with `key`.
    pub fn find_link(&self, key: &PublicKey) -> Option<&Link> {
        let mut links = self.get_enrolled_peers().iter().map(|peer| &peer.link);
        links.find(|link| link.endpoint().public_key == *key)
    }

    /// Returns the coordinators that relay row proofs of `owner`, in the order of asking. The
    /// secondary is first if it is healthy, so that proofs delay no results.
    pub fn list_relays(&self, owner: OwnerId) -> Vec<usize> {
        let route = self.routes.get(owner.index()).into_iter().flatten();
        let mut indexes = Vec::from_iter(route.copied().map(usize::from));
        indexes.dedup();
        if let [primary, secondary, ..] = &mut indexes[..] {
            std::mem::swap(primary, secondary);
        }
        indexes.sort_by_key(|&index| !self.peers[index].is_healthy());
        indexes
    }
}

impl Peer {
    pub fn is_healthy(&self) -> bool {
        !self.link.is_disconnected()
            && self.demoted_until.lock().is_none_or(|end| end <= Instant::now())
    }

    /// Asks other coordinators first for [`DEMOTION_PERIOD`].
    pub fn demote(&self) {
        *self.demoted_until.lock() = Some(Instant::now() + DEMOTION_PERIOD);
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use vfq_replica::testing::derive_key;

    use super::*;

    impl RoutingTable {
        /// Returns a table of `peer_count` coordinators at `socket`, which accepts no connection.
        pub fn connect_silent_peers(socket: &TcpListener, peer_count: u32) -> Self {
            let connect_peer = |index| {
                let address = socket.local_addr().unwrap().to_string();
                let public_key = derive_key("coordinator", index).public_key();
                let key = derive_key("analyst", 0);
                let link = Link::new(Endpoint { address, public_key }, key, LinkOptions::default());
                Arc::new(Peer { link, demoted_until: Mutex::default() })
            };
            let peers: Vec<_> = (0..peer_count).map(connect_peer).collect();
            Self { enrolled_count: peers.len(), peers, ..Self::default() }
        }
    }

    #[tokio::test]
    async fn secondary_relays_proofs_unless_it_is_demoted() {
        let socket = TcpListener::bind("127.0.0.1:0").unwrap();
        let routes = vec![[0, 1, 1], [1, 2, 0]];
        let table = RoutingTable { routes, ..RoutingTable::connect_silent_peers(&socket, 3) };
        let list_relays = || [0, 1].map(|id| table.list_relays(OwnerId(id)));
        assert_eq!(list_relays(), [vec![1, 0], vec![2, 1, 0]]);
        table.peers[1].demote();
        assert_eq!(list_relays(), [vec![0, 1], vec![2, 0, 1]]);
    }
}
