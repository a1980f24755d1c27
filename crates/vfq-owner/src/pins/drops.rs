//! Logs `DropPin`, and logs it again if a disaster recovery has lost it.
//!
//! The pin would otherwise prevent the erasure for which the owner has dropped it, or wait for rows
//! that are erased.

use std::sync::Arc;

use vfq_core::entry::{Action, Write};
use vfq_core::state::PinSeal;
use vfq_files::{FileError, FileFormat};

use crate::context::Context;
use crate::coordinators::sleep_before_retry;
use crate::error::OwnerError;
use crate::workers::Queue;

/// Lists the dropped pins. A later epoch can give a lost pin's name to another state.
const DROPS_FILE: &str = "dropped-pins";
const DROPS_FORMAT: FileFormat = FileFormat { magic: b"vfq-dropped-pins\n", version: 1 };

type DroppedPin = (String, Option<PinSeal>);

/// Returns once the log and the disk show that the owner has dropped the pin `name`.
pub async fn drop_pin(context: &Arc<Context>, name: &str) -> Result<(), OwnerError> {
    let dropped = (name.to_owned(), log_drop(context, name).await?);
    let job = context.run_job(Queue::Disk, move |context| {
        // The journal's lock orders concurrent commands.
        let _guard = context.journal.lock();
        let mut drops = read_drops(context).unwrap_or_default();
        drops.retain(|(name, _)| *name != dropped.0);
        drops.push(dropped);
        Ok(DROPS_FORMAT.write(&context.config.data_directory.join(DROPS_FILE), &drops)?)
    });
    job.await
}

/// Runs at each start, which follows each new epoch.
pub async fn repeat_lost_drops(context: Arc<Context>) {
    let state = context.coordinators.wait_for_state(|_| true).await;
    let result = context.run_job(Queue::Disk, |context| Ok(read_drops(context)?)).await;
    for (name, seal) in result.map_err(|error| context.report_error(error)).unwrap_or_default() {
        if let Some((_, pin)) = state.catalog().find_pin(&name)
            && (pin.seal, pin.is_removed) == (seal, false)
            && !pin.dropped_owners.contains(&state.record().id())
        {
            // This fails only if the pin has ended.
            let _ = log_drop(&context, &name).await;
        }
    }
}

fn read_drops(context: &Context) -> Result<Vec<DroppedPin>, FileError> {
    match DROPS_FORMAT.read(&context.config.data_directory.join(DROPS_FILE)) {
        Err(error) if error.is_not_found() => Ok(Vec::new()),
        result => result,
    }
}

/// Returns the seal of the pin `name` once the log shows that the owner has dropped it.
async fn log_drop(context: &Context, name: &str) -> Result<Option<PinSeal>, OwnerError> {
    loop {
        let state = context.coordinators.sync_fresh_state().await;
        let Some((id, pin)) = state.catalog().find_pin(name).filter(|(_, pin)| !pin.is_removed)
        else {
            return Err(OwnerError::InvalidInput(format!("there is no active pin {name:?}")));
        };
        if pin.dropped_owners.contains(&state.record().id()) {
            return Ok(pin.seal);
        }
        let write =
            Write::sign_request(Action::DropPin(id), state.catalog(), &context.identity.key);
        if let Err(error) = context.coordinators.submit_write(&write).await {
            context.report_error(format_args!("cannot drop pin {name}: {error}"));
            sleep_before_retry().await;
        }
    }
}
