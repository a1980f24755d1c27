//! The newest version, and the submission of its root.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, pending};
use tokio::time::{Instant, sleep};
use vfq_core::entry::{RootUpdate, Write};

use crate::context::Context;
use crate::coordinators::{UploadTime, sleep_before_retry};
use crate::status::Publication;
use crate::version::Version;

/// The additional delay after every coordinator has reported that a root is rejected.
const REJECTION_DELAY: Duration = Duration::from_secs(2);
/// The time for which a restarted owner waits for the receipt of its logged root, before it
/// publishes a successor. That receipt can need a block of which no node has an intact copy.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(5);

/// The version from which the next one continues.
pub struct Head {
    pub version: Arc<Version>,
    stage: Stage,
}

enum Stage {
    /// The root is logged, but the journal lacks its write. Only a successor can get a receipt.
    Adopted,
    Submitted {
        submission: BoxFuture<'static, Publication>,
        /// The end of [`RECEIPT_TIMEOUT`], if the root was logged before `submission` began.
        receipt_deadline: Option<Instant>,
    },
    Published(Box<Publication>),
}

impl Head {
    /// Continues from the logged `version`, which the journal lacks.
    pub fn adopt(version: Arc<Version>) -> Self {
        Self { version, stage: Stage::Adopted }
    }

    /// Starts to submit `update`, the journaled write of `version`.
    pub fn submit(
        context: &Arc<Context>,
        version: Arc<Version>,
        update: RootUpdate,
        is_logged: bool,
    ) -> Self {
        let submission = submit_root(context.clone(), update).boxed();
        let receipt_deadline = is_logged.then(|| Instant::now() + RECEIPT_TIMEOUT);
        Self { version, stage: Stage::Submitted { submission, receipt_deadline } }
    }

    pub fn is_journaled(&self) -> bool {
        !matches!(self.stage, Stage::Adopted)
    }

    pub fn get_publication(&self) -> Option<&Publication> {
        match &self.stage {
            Stage::Published(publication) => Some(publication),
            Stage::Adopted | Stage::Submitted { .. } => None,
        }
    }

    /// Returns the time from which the owner publishes a successor only to get a receipt.
    pub fn get_receipt_deadline(&self) -> Option<Instant> {
        match self.stage {
            Stage::Adopted => Some(Instant::now()),
            Stage::Submitted { receipt_deadline, .. } => receipt_deadline,
            Stage::Published(_) => None,
        }
    }

    /// Waits for the receipt once more, in case the successor cannot be stored.
    pub fn extend_receipt_deadline(&mut self) {
        if let Stage::Submitted { receipt_deadline: Some(deadline), .. } = &mut self.stage {
            *deadline = Instant::now() + RECEIPT_TIMEOUT;
        }
    }

    /// Drives the submission, and returns once it has a receipt. Never returns in another stage.
    pub async fn wait_for_receipt(&mut self) {
        let Stage::Submitted { submission, .. } = &mut self.stage else { return pending().await };
        self.stage = Stage::Published(submission.await.into());
    }
}

/// Submits `update` until it has a receipt. A reported rejection proves nothing, so only the
/// verified state can make the publisher abandon the root.
async fn submit_root(context: Arc<Context>, update: RootUpdate) -> Publication {
    let write = Write::UpdateRoot(Box::new(update.clone()));
    let mut upload_time = UploadTime::new(update.row_transition.proof.len());
    loop {
        let submission = context.coordinators.submit_large_write(&write, &mut upload_time);
        let error = match submission.await {
            Ok(receipt) => return Publication { update, receipt },
            Err(error) => error,
        };
        let version = update.root.body.version;
        context.report_error(format_args!("cannot publish version {version}: {error}"));
        if error.as_rejection().is_some() {
            context.set_publication_error(Some(error.to_string()));
            sleep(REJECTION_DELAY).await;
        }
        sleep_before_retry().await;
    }
}
