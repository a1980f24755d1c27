//! Receives owners' certificates in parts, and verifies them in order of arrival.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use metrics::{counter, histogram};
use vfq_certificate::VerifyError;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_panic::catch_panic;
use vfq_protocol::RequestError;
use vfq_protocol::certification::{MAX_UPLOAD_BYTES, UploadPart};

use crate::context::Context;
use crate::files::write_at;
use crate::period::{ClosedPeriod, get_owner_path};

/// The delay after a first invalid upload. It doubles with each further one.
const MIN_FAILURE_DELAY: Duration = Duration::from_secs(1);
const MAX_FAILURE_DELAY: Duration = Duration::from_secs(600);

/// An owner and its [`UploadPart::upload_id`].
pub type UploadKey = (OwnerId, Hash);

/// The uploads of one period.
#[derive(Default)]
pub struct Uploads {
    /// Each is the latest upload of a route.
    stages: BTreeMap<UploadKey, Stage>,
    routes: BTreeMap<OwnerId, BTreeMap<MemberId, Route>>,
    pub verified: BTreeSet<OwnerId>,
}

/// What an owner has sent through one coordinator. A coordinator can replay old parts, so it must
/// not affect what arrives through the other one.
#[derive(Default)]
struct Route {
    latest_key: Option<UploadKey>,
    failure_delay: Duration,
    /// After an invalid upload, the time until which parts are refused.
    retry_time: Option<Instant>,
}

#[derive(Clone, Copy)]
enum Stage {
    /// The received bytes.
    Partial(u32),
    /// Complete since this time.
    Stored(Instant),
    Verifying,
}

impl Uploads {
    /// Returns whether a complete upload of `owner` is valid, or not yet known to be invalid.
    pub fn has_upload(&self, owner: OwnerId) -> bool {
        self.verified.contains(&owner)
            || self.list_routes(owner).any(|route| self.is_complete(route.latest_key))
    }

    /// Returns whether only this certifier's own work delays its attestation of `owner`. After an
    /// invalid upload, a further one counts only once it is verified.
    pub fn is_owner_done(&self, owner: OwnerId) -> bool {
        self.verified.contains(&owner)
            || self.has_upload(owner) && self.list_routes(owner).all(|it| it.retry_time.is_none())
    }

    /// Returns the complete uploads for whose owner and age `is_due` holds, oldest first, and marks
    /// them as being verified.
    pub fn take_due_uploads(
        &mut self,
        is_due: impl Fn(OwnerId, Duration) -> bool,
    ) -> Vec<UploadKey> {
        let due = self.stages.iter_mut().filter_map(|(&key, stage)| match *stage {
            Stage::Stored(time) if is_due(key.0, time.elapsed()) => {
                *stage = Stage::Verifying;
                Some((time, key))
            }
            _ => None,
        });
        BTreeSet::from_iter(due).into_iter().map(|(_, key)| key).collect()
    }

    /// Appends `part` to its file in `directory`, if it is the next one. Returns the number of the
    /// upload's bytes that have arrived through any coordinator.
    pub fn store_part(
        &mut self,
        directory: &Path,
        (owner, coordinator): (OwnerId, MemberId),
        UploadPart { upload_id, offset, total_bytes, bytes }: UploadPart,
    ) -> Result<u32, RequestError> {
        let end = u64::from(offset) + bytes.len() as u64;
        if total_bytes > MAX_UPLOAD_BYTES || end > total_bytes.into() {
            let reason = format!(
                "the part ends at {end}, total_bytes is {total_bytes}, and the limit is {MAX_UPLOAD_BYTES}"
            );
            return Err(RequestError::Invalid(reason));
        }
        let key = (owner, Hash(upload_id.0));
        let &mut Route { latest_key, retry_time, .. } = self.get_route(owner, coordinator);
        if retry_time.is_some_and(|time| Instant::now() < time) {
            return Err(RequestError::Overloaded("the last upload was invalid".into()));
        } else if self.is_complete(latest_key) {
            return Ok(total_bytes);
        }
        self.get_route(owner, coordinator).latest_key = Some(key);
        if let Some(replaced_key) = latest_key
            && self.list_routes(owner).all(|route| route.latest_key != latest_key)
        {
            self.remove_upload(directory, replaced_key);
        }
        let stage = self.stages.entry(key).or_insert(Stage::Partial(0));
        match *stage {
            Stage::Partial(received_bytes) if received_bytes == offset => {}
            Stage::Partial(received_bytes) => return Ok(received_bytes),
            Stage::Stored(_) | Stage::Verifying => return Ok(total_bytes),
        }
        write_at(&get_upload_path(directory, key), offset.into(), &bytes)
            .map_err(|it| RequestError::Unavailable(it.to_string()))?;
        *stage = match end as u32 {
            end if end < total_bytes => Stage::Partial(end),
            _ => Stage::Stored(Instant::now()),
        };
        Ok(end as u32)
    }

    /// Delays the next upload on each route that has carried the invalid upload `key`.
    fn record_failure(&mut self, key: UploadKey) {
        let routes = self.routes.entry(key.0).or_default().values_mut();
        for route in routes.filter(|route| route.latest_key == Some(key)) {
            route.failure_delay =
                (2 * route.failure_delay).clamp(MIN_FAILURE_DELAY, MAX_FAILURE_DELAY);
            route.retry_time = Some(Instant::now() + route.failure_delay);
        }
    }

    fn remove_upload(&mut self, directory: &Path, key: UploadKey) {
        self.stages.remove(&key);
        let _ = fs::remove_file(get_upload_path(directory, key));
    }

    fn is_complete(&self, key: Option<UploadKey>) -> bool {
        let stage = key.and_then(|key| self.stages.get(&key));
        matches!(stage, Some(Stage::Stored(_) | Stage::Verifying))
    }

    fn get_route(&mut self, owner: OwnerId, coordinator: MemberId) -> &mut Route {
        self.routes.entry(owner).or_default().entry(coordinator).or_default()
    }

    fn list_routes(&self, owner: OwnerId) -> impl Iterator<Item = &Route> {
        self.routes.get(&owner).into_iter().flat_map(BTreeMap::values)
    }
}

fn get_upload_path(directory: &Path, (owner, upload_id): UploadKey) -> PathBuf {
    get_owner_path(directory, owner, &format!("{upload_id}.upload"))
}

/// Verifies the upload `key`, unless its owner no longer needs that. It blocks.
pub fn verify_upload(context: &Context, period: &ClosedPeriod, key @ (owner, _): UploadKey) {
    let (path, start_time) = (get_upload_path(&period.directory, key), Instant::now());
    let latest = context.get_latest().filter(|latest| {
        context.needs_certificate(&latest.state, period.number(), owner)
            && !period.uploads.lock().verified.contains(&owner)
    });
    let result = (latest.zip(fs::read(&path).ok())).map(|(latest, upload)| {
        let verify = || period.verify_upload(owner, &upload, latest.state.catalog());
        catch_panic("a certificate", verify).unwrap_or(Ok(Err(VerifyError::Malformed.into())))
    });
    let mut uploads = period.uploads.lock();
    uploads.remove_upload(&period.directory, key);
    let outcome = match result {
        None => "skipped",
        Some(Ok(Ok(()))) => {
            uploads.verified.insert(owner);
            histogram!("vfq_certifier_verification_seconds").record(start_time.elapsed());
            "valid"
        }
        Some(Ok(Err(error))) => {
            tracing::warn!(%owner, period = period.number(), %error, "the certificate is invalid");
            uploads.record_failure(key);
            "invalid"
        }
        Some(Err(error)) => {
            drop(uploads);
            period.handle_damage(owner, &error);
            "skipped"
        }
    };
    counter!("vfq_certifier_certificates_total", "outcome" => outcome).increment(1);
}

#[cfg(test)]
mod tests {
    use vfq_core::sync::Nonce;

    use super::*;

    const OWNER: OwnerId = OwnerId(3);

    /// Sends `bytes` of an upload of 6 bytes, and returns the offset in the response.
    fn send_part(
        (uploads, directory): (&mut Uploads, &Path),
        coordinator: u32,
        (id_byte, offset, bytes): (u8, u32, &'static str),
    ) -> Option<u32> {
        let upload_id = Nonce([id_byte; 32]);
        let part = UploadPart { upload_id, offset, total_bytes: 6, bytes: bytes.into() };
        uploads.store_part(directory, (OWNER, MemberId(coordinator)), part).ok()
    }

    #[test]
    fn upload_resumes_through_either_coordinator_despite_replayed_parts() {
        let (directory, mut uploads) = (tempfile::tempdir().unwrap(), Uploads::default());
        for (coordinator, part, expected_offset) in [
            (0, (1, 0, "ab"), 2),
            (1, (1, 0, ""), 2),
            (1, (1, 2, "cd"), 4),
            (0, (1, 0, "ab"), 4),
            (0, (2, 0, "xx"), 2),
            (0, (3, 2, "yy"), 0),
            (1, (1, 4, "ef"), 6),
            (0, (1, 0, ""), 6),
        ] {
            let offset = send_part((&mut uploads, directory.path()), coordinator, part);
            assert_eq!(offset, Some(expected_offset), "{part:?}");
        }
        let keys = uploads.take_due_uploads(|_, _| true);
        assert_eq!(fs::read(get_upload_path(directory.path(), keys[0])).unwrap(), b"abcdef");
        assert_eq!((keys.len(), fs::read_dir(directory.path()).unwrap().count()), (1, 1));
    }

    #[test]
    fn unverified_upload_excuses_its_owner_only_until_one_is_invalid() {
        let (directory, mut uploads) = (tempfile::tempdir().unwrap(), Uploads::default());
        send_part((&mut uploads, directory.path()), 0, (1, 0, "abc"));
        assert!(!uploads.is_owner_done(OWNER));
        send_part((&mut uploads, directory.path()), 0, (1, 3, "def"));
        assert!(uploads.is_owner_done(OWNER));
        let key = uploads.take_due_uploads(|_, _| true)[0];
        uploads.remove_upload(directory.path(), key);
        uploads.record_failure(key);
        assert_eq!(send_part((&mut uploads, directory.path()), 1, (2, 0, "abcdef")), Some(6));
        assert!(uploads.has_upload(OWNER) && !uploads.is_owner_done(OWNER));
    }
}
