//! Receives owners' certificates in parts, and verifies them in order of arrival.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use metrics::{counter, histogram};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_protocol::RequestError;
use vfq_protocol::certification::MAX_UPLOAD_BYTES;

use crate::context::Context;
use crate::files::write_at;
use crate::period::{ClosedPeriod, get_owner_path};

/// The delay after a first invalid upload. It doubles with each further one.
const MIN_FAILURE_DELAY: Duration = Duration::from_secs(1);
const MAX_FAILURE_DELAY: Duration = Duration::from_secs(600);

/// An owner and the coordinator that relays its upload. A coordinator can replay old parts, so it
/// must not affect what arrives through the other one.
pub type Route = (OwnerId, MemberId);

/// The uploads of one period.
#[derive(Default)]
pub struct Uploads {
    routes: BTreeMap<Route, Upload>,
    pub verified: BTreeSet<OwnerId>,
}

#[derive(Default)]
struct Upload {
    stage: Stage,
    failure_delay: Duration,
}

#[derive(Default, Clone, Copy, PartialEq)]
enum Stage {
    #[default]
    Empty,
    /// The received and the total bytes.
    Partial(u32, u32),
    /// Complete since this time.
    Stored(Instant),
    Verifying,
    /// Invalid. Another upload is refused until this time.
    Failed(Instant),
}

impl Uploads {
    /// Returns whether a complete upload of `owner` is valid, or not yet known to be invalid.
    pub fn has_upload(&self, owner: OwnerId) -> bool {
        let mut uploads = self.routes.range((owner, MemberId(0))..=(owner, MemberId(u32::MAX)));
        self.verified.contains(&owner)
            || uploads.any(|(_, it)| matches!(it.stage, Stage::Stored(_) | Stage::Verifying))
    }

    /// Returns the complete uploads for whose owner and age `is_due` holds, oldest first, and marks
    /// them as being verified.
    pub fn take_due_uploads(&mut self, is_due: impl Fn(OwnerId, Duration) -> bool) -> Vec<Route> {
        let due = self.routes.iter_mut().filter_map(|(&route, upload)| match upload.stage {
            Stage::Stored(time) if is_due(route.0, time.elapsed()) => {
                upload.stage = Stage::Verifying;
                Some((time, route))
            }
            _ => None,
        });
        BTreeSet::from_iter(due).into_iter().map(|(_, route)| route).collect()
    }
}

impl ClosedPeriod {
    pub fn store_part(
        &self,
        route: Route,
        (offset, total_bytes): (u32, u32),
        bytes: &[u8],
    ) -> Result<(), RequestError> {
        let end = u64::from(offset) + bytes.len() as u64;
        if total_bytes > MAX_UPLOAD_BYTES || end > total_bytes.into() {
            let reason = format!(
                "the part ends at {end}, total_bytes is {total_bytes}, and the limit is {MAX_UPLOAD_BYTES}"
            );
            return Err(RequestError::Invalid(reason));
        }
        let (path, mut uploads) = (self.get_upload_path(route), self.uploads.lock());
        let upload = uploads.routes.entry(route).or_default();
        match upload.stage {
            Stage::Stored(_) | Stage::Verifying => return Ok(()),
            Stage::Failed(time) if Instant::now() < time => {
                return Err(RequestError::Overloaded("the last upload was invalid".into()));
            }
            _ if offset == 0 => drop(fs::remove_file(&path)),
            stage if stage == Stage::Partial(offset, total_bytes) => {}
            _ => {
                return Err(RequestError::Unavailable(format!(
                    "a part before offset {offset} is lost"
                )));
            }
        }
        upload.stage = Stage::Empty;
        write_at(&path, offset.into(), bytes)
            .map_err(|it| RequestError::Unavailable(it.to_string()))?;
        upload.stage = match end as u32 {
            end if end < total_bytes => Stage::Partial(end, total_bytes),
            _ => Stage::Stored(Instant::now()),
        };
        Ok(())
    }

    fn get_upload_path(&self, (owner, coordinator): Route) -> PathBuf {
        get_owner_path(&self.directory, owner, &format!("{coordinator}.upload"))
    }
}

/// Verifies the upload of `route`, unless its owner no longer needs that. It blocks.
pub fn verify_upload(context: &Context, period: &Arc<ClosedPeriod>, route @ (owner, _): Route) {
    let (path, start_time) = (period.get_upload_path(route), Instant::now());
    let latest = context.get_latest().filter(|latest| {
        context.needs_certificate(&latest.state, period.number(), owner)
            && !period.uploads.lock().verified.contains(&owner)
    });
    let result = (latest.zip(fs::read(&path).ok()))
        .map(|(latest, upload)| period.verify_upload(owner, &upload, latest.state.catalog()));
    let _ = fs::remove_file(&path);
    let mut uploads = period.uploads.lock();
    let upload = uploads.routes.entry(route).or_default();
    upload.stage = Stage::Empty;
    let outcome = match result {
        None => "skipped",
        Some(Ok(Ok(()))) => {
            uploads.verified.insert(owner);
            histogram!("vfq_certifier_verification_seconds").record(start_time.elapsed());
            "valid"
        }
        Some(Ok(Err(error))) => {
            tracing::warn!(%owner, period = period.number(), %error, "the certificate is invalid");
            upload.failure_delay =
                (2 * upload.failure_delay).clamp(MIN_FAILURE_DELAY, MAX_FAILURE_DELAY);
            upload.stage = Stage::Failed(Instant::now() + upload.failure_delay);
            "invalid"
        }
        Some(Err(error)) => {
            drop(uploads);
            context.handle_damage(period, owner, &error);
            "skipped"
        }
    };
    counter!("vfq_certifier_certificates_total", "outcome" => outcome).increment(1);
}
