//! Fuzz targets: valid inputs for each decoder, and the invariants that any input must keep.
//!
//! `cargo test -p vfq-fuzz` runs them with seeded mutations, and `fuzz/` runs them under libFuzzer.

mod answers;
mod certificates;
mod data_files;
mod fixture;
mod lane_replies;
mod legacy;
mod messages;
mod patients;
mod pins;
mod registry;
mod rounds;
mod row_proofs;
mod row_scans;
mod shared_proofs;
mod stored_files;
mod text;

/// One decoder, with the code that consumes its result.
pub struct Target {
    /// The name of the target in `fuzz/`.
    pub name: &'static str,
    /// Returns inputs that the decoder accepts.
    pub build_seeds: fn() -> Vec<Vec<u8>>,
    /// Returns `Some` if the input is accepted, and panics if it breaks an invariant.
    pub check_input: fn(&[u8]) -> Option<()>,
}

/// Every target.
pub const TARGETS: &[Target] = &[
    messages::CLIENT_MESSAGE,
    messages::SERVER_MESSAGE,
    messages::PEER_MESSAGE,
    messages::COPY_MESSAGE,
    messages::CONTROL_REQUEST,
    lane_replies::LANE_REPLY,
    registry::WRITE,
    registry::LOG_LEAF,
    registry::STATE_UPDATE,
    registry::CHECKPOINT_NOTE,
    pins::PINNED_STATE,
    legacy::LEGACY_ANSWER,
    legacy::LEGACY_FRAUD_PROOF,
    row_scans::ROW_SCAN,
    patients::PATIENT_SCAN,
    patients::PATIENT_PROOF,
    rounds::ROUND_RESULTS,
    answers::SAVED_ANSWER,
    answers::LOGGED_ANSWER,
    answers::STUDY_PROGRESS,
    row_proofs::SCAN_PROOF,
    shared_proofs::SHARED_PROOF,
    row_proofs::TRANSITION_PROOF,
    certificates::CERTIFICATE,
    text::SQL,
    data_files::CSV,
    data_files::JSON_LINES,
    data_files::PARQUET,
    stored_files::CHECKSUMMED_FILE,
    stored_files::RECORD_FILE,
    stored_files::OWNER_ROWS,
    stored_files::OWNER_VERSIONS,
    stored_files::OWNER_COMPACTIONS,
    stored_files::QUERY_LOG,
    stored_files::REGISTRY_WAL,
    stored_files::GENESIS,
    stored_files::FORK_EVIDENCE,
];

/// Runs the target called `name` on `input`.
///
/// # Panics
/// If `input` breaks an invariant, or there is no such target.
pub fn run_target(name: &str, input: &[u8]) {
    let target = TARGETS.iter().find(|target| target.name == name).expect("the target exists");
    (target.check_input)(input);
}
