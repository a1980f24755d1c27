//! Sends the batches of an input to the owner, while other threads parse the next ones.

use std::io;
use std::sync::Arc;

use tokio::sync::mpsc;
use vfq_ingest::{InputError, LoadInput, LoadReport, ReadSettings, RecordLocations, SourceBatch};
use vfq_owner::{ControlClient, OwnerError};

use crate::exit::CommandResult;
use crate::output::replace_terminal_line;

/// The number of parsed batches that may wait for the owner.
const MAX_QUEUED_BATCH_COUNT: usize = 4;

pub struct SentLoad {
    /// The file and the line of each record that was sent.
    pub locations: RecordLocations,
    /// The outer error is the owner's, and the inner one is the input's.
    pub result: Result<Result<LoadReport, InputError>, OwnerError>,
}

/// Appends all records of `input` to the load that `client` has begun.
pub async fn send_input(
    client: &mut ControlClient,
    input: Arc<LoadInput>,
    settings: ReadSettings,
) -> CommandResult<SentLoad> {
    let (sender, mut batches) = mpsc::channel(MAX_QUEUED_BATCH_COUNT);
    let parser = tokio::task::spawn_blocking(move || {
        let mut locations = RecordLocations::default();
        let result =
            input.read_batches(&settings, |file_index, SourceBatch { records, positions }| {
                locations.add_records(file_index, &positions);
                Ok(sender
                    .blocking_send(records)
                    .map_err(|_| io::Error::from(io::ErrorKind::BrokenPipe))?)
            });
        (locations, result)
    });
    let (mut row_count, mut owner_result) = (0, Ok(()));
    while owner_result.is_ok()
        && let Some(batch) = batches.recv().await
    {
        row_count += batch.rows.row_count;
        replace_terminal_line(format!("{row_count} rows read"));
        owner_result = client.append_rows(batch).await;
    }
    drop(batches);
    replace_terminal_line("");
    let (locations, result) = parser.await?;
    Ok(SentLoad { locations, result: owner_result.map(|()| result) })
}
