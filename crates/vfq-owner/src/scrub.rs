//! Finds damage in the `rows` file before a restart or a row proof needs the rows.

use std::sync::Arc;

use tokio::time::timeout;

use vfq_files::FileError;
use vfq_files::disk::evict_from_page_cache;
use vfq_store::RowStore;

use crate::context::Context;
use crate::error::OwnerError;
use crate::workers::Queue;

const ROWS_FILE_NAME: &str = "rows";

/// Verifies the stored rows at each `scrub_interval`, and on request. Never returns.
pub async fn scrub_periodically(context: Arc<Context>) {
    loop {
        timeout(context.options.scrub_interval, context.scrub_request.notified()).await.ok();
        let result = context.run_job(Queue::Background, scrub_rows).await;
        result.unwrap_or_else(|error| context.report_error(error));
    }
}

fn scrub_rows(context: &Context) -> Result<(), OwnerError> {
    // A cached page would hide damage on the disk.
    let path = context.config.data_directory.join(ROWS_FILE_NAME);
    evict_from_page_cache(&path).map_err(FileError::with_path(&path))?;
    // The first pass takes no lock, so it can also miss a load that was discarded meanwhile.
    if !context.access_rows(|store| store.create_snapshot()).is_intact()? {
        context.access_rows(RowStore::rescan)?;
        context.rows_changed.notify_one();
    }
    Ok(())
}
