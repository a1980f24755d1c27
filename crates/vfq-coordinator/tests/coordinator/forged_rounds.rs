//! A leader logs scans that no analyst has asked for.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use vfq_coordinator::lanes::RoundAuthenticator;
use vfq_core::ids::{MemberId, OwnerId, PinId};
use vfq_core::round::{Lane, Round, RoundScan};

use crate::fixture::{Network, collect_outcomes, start_network, wait_until};

#[tokio::test]
async fn owner_gets_no_round_with_a_scan_that_its_asker_has_not_signed() {
    let (network, host, coordinator) = start_network(1).await;
    let scan_count = Arc::new(AtomicUsize::new(0));
    let counter = scan_count.clone();
    let _owner = host.connect_owner(0, move |_| vec![counter.fetch_add(1, Ordering::SeqCst) as u8]);
    wait_until(|| coordinator.get_status().serving_owner_count == 1).await;
    let forgeries: [fn(&mut Round); 9] = [
        |round| round.lanes[0][0].scan = "other".into(),
        |round| round.lanes[0][0].owners = [OwnerId(0)].into_iter().collect(),
        |round| round.lanes[0][0].askers[1].analyst = MemberId(0),
        |round| round.lanes[0][0].askers.extend_from_within(..1),
        |round| {
            round.lanes[1].push(RoundScan { scan: "other".into(), ..round.lanes[0][0].clone() })
        },
        |round| round.pin = Some(PinId(0)),
        |round| round.requests[0].signed.signature = round.requests[1].signed.signature,
        |round| round.requests[0].positions.push((Lane::Slow, 0)),
        |round| drop(round.requests.pop()),
    ];
    let analyst = host.connect("analyst", 0);
    for (index, forge) in forgeries.into_iter().enumerate() {
        let error = collect_outcomes(&analyst, network.open_scans(&[b"scan".into()], forge)).await;
        assert!(error.unwrap_err().to_string().contains("does not hold round"), "forgery {index}");
    }
    let outcomes = collect_outcomes(&analyst, network.open_round(b"scan")).await;
    assert_eq!(outcomes, Ok([(0, Ok(vec![0]))].into()));
}

#[tokio::test]
async fn request_is_served_in_one_proposal_and_three_rounds_and_never_after_it_expires() {
    let (network, mut round) = (Network::start(1), Round::default());
    network.open_scans(&[b"scan".into()], |content| round = content.clone());
    let log = &mut network.registry.lock().log;
    let mut authenticator = RoundAuthenticator::default();
    let results = [false, false, true, true, true, true]
        .map(|is_committed| authenticator.admit_round(&round, log.state(), is_committed));
    assert_eq!(results, [true, false, true, true, true, false]);
    let start_ms = log.state().catalog().clock_ms();
    while log.state().catalog().clock_ms() < start_ms + 100_000 {
        log.seal(Vec::new());
        assert!(!authenticator.admit_round(&round, log.state(), true));
    }
}
