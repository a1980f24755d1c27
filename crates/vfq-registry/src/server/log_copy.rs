//! Serves the [`CopyRequest`]s of one connection, also while the node is out of service.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use vfq_core::encoding::decode;
use vfq_core::entry::{Entry, EntryDecoder, Write};
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::root::OwnerRoot;
use vfq_protocol::RequestError;

use super::driver::{DriverHandle, Input};
use super::service_state::{RequestResult, build_out_of_service_error};
use crate::archive::block_id::BlockId;
use crate::archive::{Archive, split_bundle};
use crate::log_copy::messages::MAX_BLOCK_COUNT;
use crate::log_copy::{CopyRequest, CopyResponse, UncopiedBlocks};
use crate::state_machine::SealedLog;

pub(super) struct CopyService {
    driver: DriverHandle,
    client_key: PublicKey,
    /// The parts of a [`CopyRequest::Restore`] that have arrived.
    restored_bytes: Mutex<Vec<u8>>,
}

impl CopyService {
    pub fn new(driver: DriverHandle, client_key: PublicKey) -> Self {
        Self { driver, client_key, restored_bytes: Mutex::default() }
    }

    pub async fn answer_request(&self, bytes: bytes::Bytes) -> RequestResult {
        let get_log = || self.driver.get_latest_log().ok_or_else(build_out_of_service_error);
        let (reply, result) = oneshot::channel();
        let input = match CopyRequest::decode(&bytes)? {
            CopyRequest::ReadSnapshot => {
                return Ok(CopyResponse::Snapshot(Some(Box::new((&*get_log()?).into()))).into());
            }
            CopyRequest::ReadUncopiedLog => {
                let (log, (_, copied_size)) = (get_log()?, *self.driver.copy_end.lock());
                let read = move || {
                    let blocks = UncopiedBlocks::read(&log.archive, copied_size);
                    CopyResponse::UncopiedLog(Box::new((&*log).into()), blocks).into()
                };
                return tokio::task::spawn_blocking(read)
                    .await
                    .map_err(|_| build_out_of_service_error());
            }
            request @ CopyRequest::Report { copy_end, .. } => {
                let mut longest = self.driver.copy_end.lock();
                *longest = copy_end.max(*longest);
                Input::Copy(self.client_key, request, reply)
            }
            CopyRequest::ReadBlocks { first, epoch_number } => {
                return read_blocks(get_log()?, first, epoch_number).await;
            }
            CopyRequest::ReadRoot(log_index) => {
                let log = get_log()?;
                let indexes = log_index..log.get_checkpoint().body.size;
                let read = move |archive: &_| read_root(archive, indexes.clone());
                let root = log.archive.run_read(read).await;
                return Ok(
                    CopyResponse::Root(root.map_err(|_| build_out_of_service_error())??).into()
                );
            }
            CopyRequest::Restore { offset, bytes, is_last }
                if self.client_key == self.driver.get_steward_key() =>
            {
                let mut restored_bytes = self.restored_bytes.lock();
                if offset > restored_bytes.len() {
                    let reason = format!("a part before offset {offset} is lost");
                    return Err(RequestError::Unavailable(reason));
                }
                restored_bytes.truncate(offset);
                restored_bytes.extend(bytes);
                if !is_last {
                    return Ok(CopyResponse::Done.into());
                }
                let image = decode(&std::mem::take(&mut *restored_bytes));
                Input::Restore(
                    image.map_err(|error| RequestError::Invalid(error.to_string()))?,
                    reply,
                )
            }
            request => Input::Copy(self.client_key, request, reply),
        };
        self.driver.send_input(input).await;
        Ok(result.await.map_err(|_| build_out_of_service_error())??.into())
    }
}

/// Returns the root that the entry at the start of `indexes` publishes.
fn read_root(
    archive: &Archive,
    indexes: Range<u64>,
) -> Result<Option<Box<Signed<OwnerRoot>>>, RequestError> {
    let (mut decoder, log_index) = (EntryDecoder::default(), indexes.start);
    for index in indexes {
        let bundle = archive.read_bundle(index..index + 1);
        let bundle = bundle.map_err(|error| RequestError::Unavailable(error.to_string()))?;
        match decoder.push_leaf(split_bundle(&bundle).next().unwrap_or_default()) {
            Ok(None) => {}
            Ok(Some(Entry::Write(Write::UpdateRoot(update)))) => {
                return Ok(Some(update.root.into()));
            }
            _ => return Ok(None),
        }
    }
    Err(RequestError::Unavailable(format!("the node's log ends before log index {log_index}")))
}

async fn read_blocks(log: Arc<SealedLog>, first: BlockId, epoch_number: u32) -> RequestResult {
    if log.get_checkpoint().epoch_number() < epoch_number {
        return Err(RequestError::Unavailable(format!("the node precedes epoch {epoch_number}")));
    }
    let read = move || log.archive.read_local_blocks(first, MAX_BLOCK_COUNT);
    let blocks =
        tokio::task::spawn_blocking(read).await.map_err(|_| build_out_of_service_error())?;
    Ok(CopyResponse::Blocks(blocks.into()).into())
}
