//! The rules that protect a lane from dishonest leaders, owners and analysts.

use std::collections::BTreeSet;
use std::sync::Arc;

use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{MAX_REQUEST_BYTES, Refusal, RoundId, hash_encoded_scan};
use vfq_protocol::RequestError;
use vfq_protocol::proofs::MissingReason::{Declined, InvalidResult, NotInRound};
use vfq_protocol::rounds::OwnerDelay::Missing;
use vfq_protocol::rounds::{
    LaneEvent, MAX_LANE_SCANS, OpeningsRequest, RetryRequest, RoundProposal,
};
use vfq_verify::results::{OpenedResult, ResultStatus};

use super::simulation::{OwnerFault, Simulation, encode_count_scan};

#[test]
fn leader_excludes_no_owner_by_proposing_a_wrong_version() {
    for commit_delay_ms in [10, 100] {
        let mut simulation = Simulation::new(16);
        let owner = simulation.get_primary_owners(0)[0];
        let mut query = simulation.build_query(&[("scan".into(), OwnerSet::all())]);
        simulation.propose_query(&query, vec![(owner, 99)]);
        simulation.run_for(commit_delay_ms);
        simulation.commit_query(&mut query);
        simulation.run_for(1_000);
        let delivery = simulation.verify_delivery(&query, 0, 0);
        assert_eq!(
            (delivery.list_valid_owners(), delivery.delays.len()),
            (simulation.get_primary_owners(0), 0)
        );
        let versions = simulation.requests.iter().filter(|sent| sent.owner == owner);
        assert_eq!(Vec::from_iter(versions.map(|sent| sent.version == 99)), [true, false]);
        assert_eq!(simulation.requests.len(), 17);
    }
}

#[test]
fn replies_to_a_proposal_count_for_no_other_round_with_its_index() {
    for commit_delay_ms in [10, 100] {
        let mut simulation = Simulation::new(16);
        let proposed = simulation.build_query(&[("proposed".into(), OwnerSet::all())]);
        simulation.propose_query(&proposed, Vec::new());
        simulation.run_for(commit_delay_ms);
        let query = simulation.run_query(1_000);
        assert_eq!(
            simulation.verify_delivery(&query, 0, 0).list_valid_owners(),
            simulation.get_primary_owners(0)
        );
        assert!(simulation.updates.iter().all(|(.., update)| update.request == query.digests[0]));
        assert_eq!(simulation.requests.len(), 32);
    }
}

#[test]
fn leader_causes_little_work_with_proposals_that_never_commit() {
    for index_step in [0, 2] {
        let mut simulation = Simulation::new(16);
        let base_size = simulation.registry.log().size();
        for index in 0..100 {
            let content = simulation.build_query(&[(vec![index].into(), OwnerSet::all())]).content;
            let id = RoundId(base_size + u64::from(index) * index_step);
            let (proposal, now) =
                (RoundProposal { id, content, base_size, versions: Vec::new() }, simulation.now());
            simulation.machines[0].handle_proposal(now, proposal);
        }
        simulation.run_for(3_000);
        assert_eq!(simulation.requests.len(), 8 * simulation.get_primary_owners(0).len());
        assert_eq!((simulation.updates.len(), simulation.machines[0].get_memory_bytes()), (0, 0));
    }
}

#[test]
fn invalid_reply_fails_only_its_owner_through_both_coordinators() {
    for (fault, cell_bytes, expected) in [
        (Some(OwnerFault::SignWithOtherKey), 2, InvalidResult),
        (Some(OwnerFault::TruncateReply), 2, InvalidResult),
        (Some(OwnerFault::Report(NotInRound)), 2, InvalidResult),
        (Some(OwnerFault::Report(Declined)), 2, Declined),
        // No rows explain this size, and it would saturate the analyst's link.
        (None, 3 << 20, InvalidResult),
    ] {
        let mut simulation = Simulation::new(16);
        let owners = simulation.get_primary_owners(0);
        let model = &mut simulation.owners[owners[0].index()];
        (model.fault, model.cell_bytes) = (fault, cell_bytes);
        let mut query = simulation.build_query(&[(encode_count_scan(), OwnerSet::all())]);
        simulation.commit_query(&mut query);
        simulation.run_for(1_000);
        let deliveries =
            [0, 1].map(|coordinator| simulation.verify_delivery(&query, 0, coordinator));
        assert_eq!(deliveries[0].list_valid_owners(), owners[1..]);
        assert!(
            deliveries
                .iter()
                .all(|delivery| delivery.delays == [(owners[0], Missing(expected))].into())
        );
    }
}

#[test]
fn invalid_signature_fails_one_batch_and_no_later_one() {
    let mut simulation = Simulation::new(64);
    let owners = simulation.get_primary_owners(0);
    simulation.owners[owners[0].index()].fault = Some(OwnerFault::SignWithOtherKey);
    let single_check_counts = [(); 3].map(|()| {
        simulation.run_query(1_000);
        std::mem::take(&mut simulation.single_check_count)
    });
    assert_eq!(single_check_counts, [owners.len() + 1, 2, 2]);
}

#[test]
fn result_that_an_owner_withholds_from_an_asker_reaches_it_neither_in_a_block_nor_in_an_opening() {
    for asker_count in [1, 2] {
        let mut simulation = Simulation::new(16);
        let owners = simulation.get_primary_owners(0);
        simulation.owners[owners[0].index()].fault = Some(OwnerFault::Limit(MemberId(0)));
        let mut query =
            simulation.build_query(&vec![("scan".into(), OwnerSet::all()); asker_count]);
        simulation.commit_query(&mut query);
        simulation.run_for(100);
        let delivery = simulation.verify_delivery(&query, 0, 0);
        assert_eq!(delivery.results[&owners[0]], ResultStatus::Withheld(Refusal::RateLimit));
        // A shared block has the result, so the limited asker gets none of it.
        assert_eq!(delivery.list_valid_owners(), if asker_count == 1 { &owners[1..] } else { &[] });
        if asker_count == 2 {
            assert_eq!(simulation.verify_delivery(&query, 1, 0).list_valid_owners(), owners);
        }
        let request =
            OpeningsRequest { lane: query.get_lane(), position: 0, owners: OwnerSet::all() };
        let job = simulation.machines[0].prepare_openings(Some(MemberId(0)), request).unwrap();
        assert!(
            job.build_openings()
                .unwrap()
                .iter()
                .map(|opening| opening.owner)
                .eq(owners[1..].to_vec())
        );
    }
}

#[test]
fn only_an_asker_of_the_scan_or_an_auditor_gets_its_openings() {
    let mut simulation = Simulation::new(16);
    let mut query = simulation
        .build_query(&[("first".into(), OwnerSet::all()), ("second".into(), OwnerSet::all())]);
    simulation.commit_query(&mut query);
    simulation.run_for(100);
    let (round, lane, now) = (query.round.as_ref().unwrap(), query.get_lane(), simulation.now());
    let expected = simulation.get_primary_owners(0);
    let machine = &mut simulation.machines[0];
    let build_request = |position| OpeningsRequest { lane, position, owners: OwnerSet::all() };
    for reader in [Some(MemberId(1)), None] {
        let openings =
            machine.prepare_openings(reader, build_request(1)).unwrap().build_openings().unwrap();
        let verify_opening = |opening| {
            OpenedResult::verify(round, &hash_encoded_scan(b"second"), opening).unwrap().owner()
        };
        assert_eq!(Vec::from_iter(openings.iter().map(verify_opening)), expected);
    }
    assert_eq!(
        machine.prepare_openings(Some(MemberId(0)), build_request(1)).err(),
        Some(RequestError::Forbidden)
    );
    assert!(matches!(
        machine.prepare_openings(None, build_request(2)),
        Err(RequestError::Invalid(_))
    ));
    assert_eq!(
        machine.handle_renewal(now, Some(MemberId(9)), lane.round),
        Err(RequestError::Forbidden)
    );
}

#[test]
fn retries_ask_only_owners_of_the_own_request_and_each_at_most_three_times() {
    let mut simulation = Simulation::new(16);
    let owners = simulation.get_primary_owners(0);
    simulation.owners[owners[0].index()].fault = Some(OwnerFault::Report(Declined));
    let own_owners = OwnerSet::from_iter(owners[..2].to_vec());
    let mut query =
        simulation.build_query(&[("first".into(), own_owners), ("second".into(), OwnerSet::all())]);
    simulation.commit_query(&mut query);
    let retry = Simulation::build_retry(&query, &Vec::from_iter((0..99).map(OwnerId)));
    for _ in 0..10 {
        simulation.run_for(200);
        let now = simulation.now();
        simulation.machines[1].handle_retry(now, MemberId(0), &retry).unwrap();
    }
    assert_eq!([0, 1, 2].map(|index| simulation.count_requests(1, owners[index])), [3, 1, 0]);
    let (now, unknown) = (simulation.now(), RetryRequest { request: Hash::ZERO, ..retry.clone() });
    for (analyst, retry) in [(1, &retry), (0, &unknown)] {
        assert_eq!(
            simulation.machines[1].handle_retry(now, MemberId(analyst), retry),
            Err(RequestError::Forbidden)
        );
    }
}

#[test]
fn owner_that_replies_ever_later_delays_an_entry_by_less_than_300_ms() {
    let mut simulation = Simulation::new(64);
    let owner = simulation.get_primary_owners(0)[0];
    for reply_ms in (40..1_000).step_by(10) {
        simulation.owners[owner.index()].reply_ms = reply_ms;
        let start_ms = simulation.now_ms;
        let query = simulation.run_query(1_200);
        assert!(simulation.verify_delivery(&query, 0, 0).entries[0].0 - start_ms < 300);
    }
}

#[test]
fn leader_cannot_send_an_analyst_the_results_of_another_by_repeating_a_request_digest() {
    let mut simulation = Simulation::new(16);
    let mut query = simulation
        .build_query(&[("first".into(), OwnerSet::all()), ("second".into(), OwnerSet::all())]);
    // Owners log and charge the first scan to analyst 0 alone.
    Arc::make_mut(&mut query.content).lanes[0][0].askers[0].request = query.digests[1];
    simulation.commit_query(&mut query);
    simulation.run_for(100);
    let mut received = BTreeSet::new();
    for (_, _, analyst, update) in &simulation.updates {
        if let LaneEvent::Blocks(entry) = &update.event {
            received.extend(entry.blocks.iter().map(|block| (analyst.0, block.position)));
        }
    }
    assert_eq!(received, [(0, 0), (1, 1)].into());
}

/// An honest owner's reply to such a lane is invalid or too large, which would exclude the owner.
#[test]
fn leader_excludes_no_owner_with_a_lane_above_the_limits() {
    let max_count = MAX_LANE_SCANS as usize;
    for (scan_bytes, asker_count, is_served) in [
        (MAX_REQUEST_BYTES, max_count - 1, true),
        (MAX_REQUEST_BYTES + 1, 1, false),
        (1, max_count, false),
        (1, 0, false),
    ] {
        let mut simulation = Simulation::new(16);
        let target = OwnerSet::from_iter([OwnerId(3)]);
        let mut query = simulation
            .build_query(&[("scan".into(), OwnerSet::all()), (vec![1; scan_bytes].into(), target)]);
        let askers = &mut Arc::make_mut(&mut query.content).lanes[0][1].askers;
        askers.resize(asker_count, askers[0]);
        simulation.propose_query(&query, Vec::new());
        simulation.commit_query(&mut query);
        simulation.run_for(1_000);
        let deliveries = [0, 1].map(|index| simulation.verify_delivery(&query, 0, index));
        let delays = Vec::from_iter(deliveries.iter().flat_map(|delivery| &delivery.delays));
        let valid_count: usize = deliveries.iter().map(|it| it.list_valid_owners().len()).sum();
        let expected_count = if is_served { 16 } else { 0 };
        assert_eq!((delays, valid_count), (vec![], expected_count), "{scan_bytes}, {asker_count}");
    }
}
