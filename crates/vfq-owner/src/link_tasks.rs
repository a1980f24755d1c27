//! Runs one task for each link, so that a change of one link does not interrupt the others.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use vfq_net::Link;

/// Runs `operation` on each of `links` until that link is removed. Never returns.
pub async fn run_on_each_link<F: Future<Output = ()>>(
    mut links: watch::Receiver<Vec<Link>>,
    operation: impl Fn(Link) -> F,
) {
    let (operation, removals) = (&operation, &links.clone());
    let (mut tasks, mut started) = (FuturesUnordered::new(), Vec::new());
    loop {
        let current = links.borrow_and_update().clone();
        for link in current.iter().filter(|link| !contains_link(&started, link)) {
            let link = link.clone();
            tasks.push(async move {
                let mut links = removals.clone();
                let removal =
                    async { drop(links.wait_for(|all| !contains_link(all, &link)).await) };
                tokio::select! {
                    () = operation(link.clone()) => {}
                    () = removal => {}
                }
            });
        }
        started = current;
        tokio::select! {
            Some(()) = tasks.next() => {}
            Ok(()) = links.changed() => {}
            else => std::future::pending().await,
        }
    }
}

/// A link that is dialed again has the same endpoint, but is another one.
fn contains_link(links: &[Link], link: &Link) -> bool {
    links.iter().any(|other| other.watch_status().same_channel(&link.watch_status()))
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::net::TcpListener;

    use futures::FutureExt;
    use vfq_core::keys::SecretKey;
    use vfq_net::{Endpoint, LinkOptions};

    use super::*;

    #[tokio::test]
    async fn replacement_of_one_link_does_not_restart_the_task_of_another() {
        let socket = TcpListener::bind("127.0.0.1:0").unwrap();
        let [kept, removed, added] = [0, 1, 2].map(|seed| {
            let (key, address) = (SecretKey::from_seed([seed; 32]), socket.local_addr().unwrap());
            let endpoint = Endpoint { address: address.to_string(), public_key: key.public_key() };
            Link::new(endpoint, key, LinkOptions::default())
        });
        let (links, receiver) = watch::channel(vec![kept.clone(), removed]);
        let guards = RefCell::new(Vec::new());
        let mut running = Box::pin(run_on_each_link(receiver, |_| async {
            let (guard, _task_guard) = tokio::sync::oneshot::channel::<()>();
            guards.borrow_mut().push(guard);
            std::future::pending().await
        }));
        (&mut running).now_or_never();
        links.send_replace(vec![added, kept]);
        (&mut running).now_or_never();
        assert_eq!(
            Vec::from_iter(guards.borrow().iter().map(|guard| guard.is_closed())),
            [false, true, false]
        );
    }
}
