//! Declared loads on a real owner: its limits, and random operations compared with the model.

use std::fs;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_owner::{ControlClient, LoadId, OwnerError, StoredLoad};
use vfq_store::testing::{Effect, Model, Operation, build_batch};
use vfq_store::{CommitRequest, Declaration, LoadMode, LoadOutcome, Refusal, Violation};

use crate::coordinator::WriteHandling;
use crate::harness::*;
use crate::loads::{commit_labeled, connect_client, expect_stored, send_batches};
use crate::restore::restore_rows;

/// Confirms any plan. Returns what to wait for, unless the operation is refused.
async fn store_operation(
    client: &mut ControlClient,
    operation: &Operation,
) -> Result<(Effect, StoredLoad), OwnerError> {
    let load = match operation {
        Operation::Load(load) => load,
        &Operation::Undo { number, cascades } => {
            let outcome = client.undo_load(number, cascades).await?;
            let effect =
                if outcome.undone_loads.is_empty() { Effect::Duplicate } else { Effect::Stored };
            return Ok((effect, outcome.stored));
        }
    };
    let mut confirm_code = None;
    loop {
        client.begin_load(load.declaration.clone()).await?;
        for batch in load.build_batches(9) {
            client.append_rows(batch).await?;
        }
        match client.commit_load(load.build_request(confirm_code.clone())).await? {
            LoadOutcome::Stored(load, _) => return Ok((Effect::Stored, load.stored)),
            LoadOutcome::Duplicate(load) => return Ok((Effect::Duplicate, load.stored)),
            LoadOutcome::Refused(plan) if confirm_code.is_none() => {
                confirm_code = Some(plan.confirm_code)
            }
            outcome => panic!("a confirmed plan has the outcome {outcome:?}"),
        }
    }
}

async fn run_case(seed: u64) {
    let (network, mut model) = (Network::start(), Model::new(seed));
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (mut owner, mut backup, mut operations) =
        (network.start_loaded_owner(&[]).await, Vec::new(), Vec::new());
    for step in 0..30 {
        let operation = model.generate_operation();
        let (expected, fault) = (model.apply_operation(&operation), random.random_range(0..10));
        let context = format!("seed {seed}, step {step}: {operation:?}");
        network.jump_clock(Duration::from_secs(600));
        if fault == 0 {
            network.set_write_handling(WriteHandling::Drop);
        }
        let stored = match store_operation(&mut connect_client(&network).await, &operation).await {
            Err(OwnerError::Refused(_)) => None,
            result => Some(result.unwrap()),
        };
        assert_eq!(
            stored.as_ref().map_or(Effect::Refused, |stored| stored.0),
            expected,
            "{context}"
        );
        if fault <= 1 {
            owner.shutdown().await;
            network.set_write_handling(WriteHandling::Forward);
            owner = network.start_owner().await;
        }
        await_with_timeout(owner.wait_until_ready()).await.unwrap();
        if let Some((_, stored)) = stored {
            connect_client(&network).await.wait_until_published(stored).await.unwrap();
        }
        operations.extend((expected == Effect::Stored).then_some(operation));
        if fault == 2 {
            (backup, operations) =
                (fs::read(network.get_path("rows")).unwrap_or_default(), Vec::new());
        } else if fault == 3 {
            owner.shutdown().await;
            restore_rows(&network, &backup);
            owner = network.start_owner().await;
            let mut client = connect_client(&network).await;
            for operation in &operations {
                let result = store_operation(&mut client, operation).await;
                assert_eq!(result.map(|stored| stored.0), Ok(Effect::Stored), "{context}");
            }
            await_with_timeout(owner.wait_until_ready()).await.unwrap();
        }
        network.assert_committed_rows(&[build_batch(&model.list_rows())]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn random_loads_undos_restarts_and_restores_give_the_proved_answers_of_the_model() {
    futures::future::join_all((0..6).map(run_case)).await;
}

#[tokio::test]
async fn load_and_undo_beyond_the_quota_store_nothing() {
    let (network, [batch]) = (Network::start(), generate_batches());
    let _owner = network.start_loaded_owner(&[]).await;
    let mut client = connect_client(&network).await;
    send_batches(&mut client, std::slice::from_ref(&batch)).await;
    let stored = expect_stored(commit_labeled(&mut client, "first").await.unwrap());
    client.wait_until_published(stored).await.unwrap();
    network.set_quota(9);
    let expected_bytes = fs::read(network.get_path("rows")).unwrap();
    let replace_rows = async |client: &mut ControlClient| {
        let declaration = Declaration {
            mode: Some(LoadMode::Replace),
            as_of_us: Some(0),
            ..Declaration::default()
        };
        let mut request = CommitRequest::new(LoadId::from_label("second"));
        loop {
            client.begin_load(declaration.clone()).await?;
            client.append_rows(batch.slice(10..100).into()).await?;
            match client.commit_load(request.clone()).await? {
                LoadOutcome::Refused(plan) => {
                    let names_quota =
                        matches!(plan.violations.last(), Some(Violation::QuotaExceeded(_)));
                    assert_eq!(
                        names_quota,
                        network.get_record().count_retractable_rows(&network.get_catalog()) < 10
                    );
                    request.confirm_code = Some(plan.confirm_code);
                }
                outcome => return Ok(outcome),
            }
        }
    };
    for error in [
        replace_rows(&mut client).await.unwrap_err(),
        client.undo_load(1, false).await.unwrap_err(),
    ] {
        assert!(matches!(error, OwnerError::Refused(Refusal::QuotaExceeded(_))), "{error}");
        assert!(error.to_string().contains("SetRetractionQuota"), "{error}");
    }
    assert_eq!(fs::read(network.get_path("rows")).unwrap(), expected_bytes);

    network.set_quota(10);
    let stored = expect_stored(replace_rows(&mut client).await.unwrap());
    client.wait_until_published(stored).await.unwrap();
    network.assert_committed_rows(&[batch.slice(10..100)]).await;
}
