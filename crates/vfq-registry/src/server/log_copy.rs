//! Serves the [`CopyRequest`]s of one connection, also while the node is out of service.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use vfq_core::encoding::decode;
use vfq_core::keys::PublicKey;
use vfq_protocol::RequestError;

use super::clients::{RequestResult, build_out_of_service_error};
use super::driver::{DriverHandle, Input};
use crate::archive::blocks::BlockId;
use crate::log_copy::messages::MAX_BLOCK_COUNT;
use crate::log_copy::{CopyRequest, CopyResponse};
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
            CopyRequest::ReadBlocks { first, epoch_number } => {
                return read_blocks(get_log()?, first, epoch_number).await;
            }
            CopyRequest::Restore { offset, bytes, is_last }
                if self.client_key == self.driver.steward_key =>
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

async fn read_blocks(log: Arc<SealedLog>, first: BlockId, epoch_number: u32) -> RequestResult {
    if log.get_checkpoint().epoch_number() < epoch_number {
        return Err(RequestError::Unavailable(format!("the node precedes epoch {epoch_number}")));
    }
    let read = move || log.archive.read_local_blocks(first, MAX_BLOCK_COUNT);
    let blocks =
        tokio::task::spawn_blocking(read).await.map_err(|_| build_out_of_service_error())?;
    Ok(CopyResponse::Blocks(blocks.into()).into())
}
