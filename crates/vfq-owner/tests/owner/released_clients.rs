//! The `vfq owner ingest` of an earlier release restores missing rows, and can add no others.
//!
//! The message types are copied from those releases, so they must not follow a change of the owner.

use std::fs;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use tokio_util::codec::{Framed, LengthDelimitedCodec};
use vfq_core::encoding::{decode, encode};
use vfq_core::entry::Action;
use vfq_core::schema::Attribute;
use vfq_files::FileFormat;
use vfq_owner::{LoadId, OwnerError, OwnerHandle, Publication, RowLoss, StoredLoad};
use vfq_rows::RowBatch;

use crate::harness::*;

const SUMMARY: [u8; 2] = [1, 200];

#[derive(Serialize)]
enum Request {
    GetStatus,
    Announce(Attribute),
    BeginLoad(LoadId, &'static str),
    AppendRows(RowBatch, Vec<u64>),
    CommitLoad(Vec<u8>),
    WaitUntilPublished(StoredLoad),
    ListLoads(u64),
}

#[derive(Deserialize)]
enum LoadStart {
    New(Vec<(u32, Attribute)>),
    Duplicate(StoredLoad),
}

type StatusV3 = (
    (u32, bool, Option<u8>, u64, u64),
    (u64, Option<RowLoss>),
    (usize, usize, Vec<u32>, usize, Vec<(String, bool, Option<String>)>, Option<String>),
);
type LoadV3 = (StoredLoad, String, Vec<u8>);

struct ReleasedClient {
    version: u8,
    connection: Framed<UnixStream, LengthDelimitedCodec>,
}

impl ReleasedClient {
    async fn connect(network: &Network, version: u8) -> Self {
        let stream = UnixStream::connect(network.get_path("control.sock")).await.unwrap();
        Self { version, connection: Framed::new(stream, LengthDelimitedCodec::new()) }
    }

    async fn send_request<T: DeserializeOwned>(
        &mut self,
        request: Request,
    ) -> Result<T, OwnerError> {
        self.connection.send(Bytes::from(encode(&(self.version, TIMEOUT, request)))).await.unwrap();
        loop {
            let frame = self.connection.next().await.unwrap().unwrap();
            if !frame.is_empty() {
                return decode(&frame).unwrap();
            }
        }
    }

    async fn load_file(
        &mut self,
        name: &'static str,
        batch: &RowBatch,
    ) -> Result<Publication, OwnerError> {
        let stored =
            match self.send_request(Request::BeginLoad(LoadId::from_label(name), name)).await? {
                LoadStart::New(attributes) => {
                    assert!(!attributes.is_empty());
                    self.send_request::<()>(Request::AppendRows(batch.clone(), Vec::new())).await?;
                    self.send_request(Request::CommitLoad(SUMMARY.into())).await?
                }
                LoadStart::Duplicate(stored) => stored,
            };
        self.send_request(Request::WaitUntilPublished(stored)).await
    }
}

async fn start_owner_without_rows(network: &Network, batches: &[RowBatch]) -> OwnerHandle {
    network.start_loaded_owner(batches).await.shutdown().await;
    fs::remove_dir_all(&network.config.data_directory).unwrap();
    let owner = network.start_owner().await;
    wait_until(|| owner.get_status().row_loss.is_some()).await;
    owner
}

#[tokio::test]
async fn earlier_release_restores_missing_rows_and_is_refused_afterwards() {
    for version in [3, 4] {
        let (network, batches) = (Network::start(), generate_batches::<3>());
        let _owner = start_owner_without_rows(&network, &batches[..2]).await;
        let mut client = ReleasedClient::connect(&network, version).await;
        let loss = RowLoss::Missing { missing_rows: 100..300, logged_row_count: 300 };
        for _ in 0..2 {
            let result = client.load_file("first", &batches[0]).await;
            assert_eq!(result, Err(OwnerError::RowsLost(loss.clone())));
        }
        let (status, loads): (StatusV3, Vec<LoadV3>) = if version == 3 {
            let status = client.send_request(Request::GetStatus).await.unwrap();
            (status, client.send_request(Request::ListLoads(0)).await.unwrap())
        } else {
            let status: (_, Option<String>) =
                client.send_request(Request::GetStatus).await.unwrap();
            let loads: Vec<(_, u64)> = client.send_request(Request::ListLoads(0)).await.unwrap();
            (status.0, loads.into_iter().map(|(load, _)| load).collect())
        };
        assert_eq!(status.1, (100, Some(loss)));
        let stored = StoredLoad { id: LoadId::from_label("first"), rows: 0..100 };
        assert_eq!(loads, [(stored, "first".into(), SUMMARY.into())]);
        let announcement = Request::Announce(crate::restore::define_integer("weight"));
        let result = client.send_request::<()>(announcement).await;
        assert!(matches!(result, Err(OwnerError::InvalidInput(_))), "{result:?}");

        let publication = client.load_file("second", &batches[1]).await.unwrap();
        assert_eq!(publication.root().row_commitment.is_none(), version == 3);
        let result = client.load_file("third", &batches[2]).await;
        assert!(matches!(result, Err(OwnerError::InvalidInput(_))), "{result:?}");
        network.assert_committed_rows(&batches[..2]).await;
    }
}

#[tokio::test]
async fn earlier_release_adds_no_row_that_the_logged_root_lacks() {
    let (network, grown) = (Network::start(), generate_batch(120));
    let owner = start_owner_without_rows(&network, &[grown.slice(0..100)]).await;
    let mut client = ReleasedClient::connect(&network, 4).await;
    assert_eq!(client.load_file("grown", &grown).await, Err(OwnerError::LoadDiscarded));
    for (name, row_count) in [("skipped", 0), ("partial", 50)] {
        let result = client.load_file(name, &grown.slice(0..row_count)).await;
        assert!(matches!(result, Err(OwnerError::RowsLost(_))), "{result:?}");
    }
    network.submit_action(Action::ResetOwner(OWNER));
    wait_until(|| owner.get_status().is_ready).await;
    let load = owner.append_rows_once(LoadId::from_label("skipped"), grown.clone());
    await_with_timeout(load).await.unwrap();
    network.assert_committed_rows(&[grown]).await;
}

#[tokio::test]
async fn status_names_a_released_watcher_that_the_owner_refuses() {
    let network = Network::start();
    let owner = network.start_loaded_owner(&[]).await;
    let mut client = ReleasedClient::connect(&network, 4).await;
    assert!(client.send_request::<StatusV3>(Request::GetStatus).await.is_err());
    let error = owner.get_status().last_error.unwrap_or_default();
    assert!(error.contains("restart any vfq owner watch"), "{error}");
}

#[tokio::test]
async fn earlier_release_gets_only_the_summaries_that_it_can_read() {
    let (network, batches) = (Network::start(), generate_batches::<4>());
    let _owner = start_owner_without_rows(&network, &batches).await;
    let mut client = ReleasedClient::connect(&network, 4).await;
    let summaries =
        [4, 5, 6].map(|version| FileFormat { magic: b"vfq-source", version }.encode(&()));
    for (batch, summary) in batches.iter().zip(&summaries) {
        let begin = Request::BeginLoad(LoadId::generate(), "file");
        client.send_request::<LoadStart>(begin).await.unwrap();
        client.send_request::<()>(Request::AppendRows(batch.clone(), Vec::new())).await.unwrap();
        client.send_request::<StoredLoad>(Request::CommitLoad(summary.clone())).await.unwrap();
    }
    let loads: Vec<(LoadV3, u64)> = client.send_request(Request::ListLoads(0)).await.unwrap();
    let listed = Vec::from_iter(loads.iter().map(|((.., summary), _)| &summary[..]));
    assert_eq!(listed, [&summaries[0], &summaries[1], &[][..]]);
    client.version = 3;
    let loads: Vec<LoadV3> = client.send_request(Request::ListLoads(0)).await.unwrap();
    let listed = Vec::from_iter(loads.iter().map(|(.., summary)| &summary[..]));
    assert_eq!(listed, [&summaries[0], &[][..], &[]]);
}
