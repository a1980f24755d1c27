//! Sends the batches of an input to the owner, while other threads parse and encode the next ones.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::thread::available_parallelism;

use rayon::ThreadPoolBuilder;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use vfq_ingest::{InputError, LoadInput, LoadReport, ReadSettings, RecordLocations, SourceBatch};
use vfq_owner::{ControlClient, EncodedBatch, OwnerError};
use vfq_rows::RowBatch;
use vfq_store::LoadBatch;

use crate::exit::CommandResult;
use crate::output::replace_terminal_line;

/// One thread reads the input, so more than these only take memory.
const MAX_PARSER_THREAD_COUNT: usize = 8;
/// The number of parsed batches that are being encoded, or wait for the owner.
const MAX_QUEUED_BATCH_COUNT: usize = 4;
/// Smaller batches, as small files have, are sent together.
const MIN_SENT_ROW_COUNT: usize = 1 << 14;

pub struct SentLoad {
    /// The file and the line of each record that was sent.
    pub locations: RecordLocations,
    /// The outer error is the owner's, and the inner one is the input's.
    pub result: Result<Result<LoadReport, InputError>, OwnerError>,
}

/// Appends the records of `input` to the load that `client` has begun. The files with
/// `skipped_indexes` are only read, since the notation and the checks of the others can depend on them.
pub async fn send_input(
    client: &mut ControlClient,
    input: Arc<LoadInput>,
    settings: ReadSettings,
    skipped_indexes: BTreeSet<usize>,
) -> CommandResult<SentLoad> {
    let (sender, mut batches) = mpsc::channel(MAX_QUEUED_BATCH_COUNT);
    let runtime = Handle::current();
    let parse_input = move || {
        let (mut locations, mut pending) = (RecordLocations::default(), Vec::<LoadBatch>::new());
        let send_pending = |pending: &mut Vec<LoadBatch>| {
            let parts = std::mem::take(pending);
            let encoder = runtime.spawn_blocking(|| EncodedBatch::new(&concatenate_batches(parts)));
            sender.blocking_send(encoder).map_err(|_| io::Error::from(io::ErrorKind::BrokenPipe))
        };
        let mut pending_row_count = 0;
        let result =
            input.read_batches(&settings, |file_index, SourceBatch { records, positions }| {
                if skipped_indexes.contains(&file_index) {
                    return Ok(());
                }
                locations.add_records(file_index, &positions);
                pending.push(records);
                pending_row_count += positions.len();
                if pending_row_count >= MIN_SENT_ROW_COUNT {
                    pending_row_count = 0;
                    send_pending(&mut pending)?;
                }
                Ok(())
            });
        if result.is_ok() && !pending.is_empty() {
            // The receiver has stopped only if it has an error of its own.
            send_pending(&mut pending).ok();
        }
        (locations, result)
    };
    let thread_count = available_parallelism()?.get().min(MAX_PARSER_THREAD_COUNT);
    let threads = ThreadPoolBuilder::new().num_threads(thread_count).build()?;
    let parser = tokio::task::spawn_blocking(move || threads.install(parse_input));
    let (mut row_count, mut owner_result) = (0, Ok(()));
    while owner_result.is_ok()
        && let Some(encoder) = batches.recv().await
    {
        let batch = encoder.await?;
        row_count += batch.record_count;
        replace_terminal_line(format!("{row_count} rows read"));
        owner_result = client.append_encoded_rows(batch).await;
    }
    drop(batches);
    replace_terminal_line("");
    let (locations, result) = parser.await?;
    Ok(SentLoad { locations, result: owner_result.map(|()| result) })
}

fn concatenate_batches(batches: Vec<LoadBatch>) -> LoadBatch {
    let (mut output, mut parts, mut row_count) = (LoadBatch::default(), Vec::new(), 0);
    for LoadBatch { rows, keys, key_aliases, versions, is_deleted, spellings } in batches {
        if !is_deleted.is_empty() {
            output.is_deleted.resize(row_count, false);
        }
        output.is_deleted.extend(is_deleted);
        output.keys.extend(keys);
        output.key_aliases.extend(key_aliases);
        output.spellings.extend(spellings);
        output.versions.extend(versions);
        row_count += rows.row_count;
        parts.push(rows);
    }
    if !output.is_deleted.is_empty() {
        output.is_deleted.resize(row_count, false);
    }
    LoadBatch { rows: RowBatch::concatenate(parts), ..output }
}
