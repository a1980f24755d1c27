//! The evidence of a challenge and of its answer.
//!
//! Both hold cells, and an answer can exceed any write. So they are *detached*: the registry's
//! leader verifies them, and the log receives only a salted digest and an encrypted task.

mod encoding;

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::encoding::{decode, encode};
use vfq_core::entry::{ChallengeAnswer, ChallengeRequest};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::keys::{PublicKey, SecretKey};
use vfq_core::predicate::Predicate;
use vfq_core::root::{RowCommitment, RowCounters};
use vfq_core::row_scan::{CellCodec, Cells, Partition, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::state::{CONCURRENT_CHALLENGE_COUNT, Catalog, Challenge};
use vfq_core::value_set::ValueSet;
use vfq_row_proof::{RootContext, RootSize, bound_proof_bytes, estimate_proving_cost_us};

use super::{Claim, Contradiction, EvidenceError, FraudProof, VerifiedClaim};
use crate::Trust;
use crate::row_proof::{RowProof, RowProofError};

/// Allows for a processor without AVX-512, for columns of distinct values and for other work.
const COST_TOLERANCE: u64 = 20;
/// The time to seal a row again.
const ROW_TIME_US: u64 = 3;
/// The time to upload a byte at 1 Mbit/s.
const BYTE_TIME_US: u64 = 8;
/// The largest row proof that a challenge may require. With its task, it is within the
/// transport's limit for detached evidence.
const MAX_ANSWER_BYTES: u64 = 64 << 20;
/// An owner lists its own segments, so smaller ones gain it neither time nor a refused challenge.
const MIN_MEAN_SEGMENT_ROWS: u64 = 1 << 17;
/// The time to log one answer and to learn of it.
const ANSWER_TIME_MS: u64 = 2_000;
/// The size of every encrypted task whose scan has up to about 100 codes.
const MIN_ENCRYPTED_TASK_BYTES: usize = 2_048;

/// Shows that the owner has committed to what a challenge asks it to prove.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChallengeEvidence {
    /// The commitment.
    pub claim: Claim,
    /// Random bytes, which keep readers of the log from guessing the scan or the cells.
    pub salt: [u8; 32],
    /// Shows that no answer exists. The owner then gets no time for one.
    pub contradiction: Option<Contradiction>,
}

/// What a challenged owner must prove. Its rows and this suffice, however old the root is.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ChallengeTask {
    /// [`ChallengeEvidence::salt`].
    pub salt: [u8; 32],
    /// The root.
    pub context: RootContext,
    /// The root's row commitment.
    pub commitment: RowCommitment,
    /// The root's counters.
    pub counters: RowCounters,
    /// The sizes of the root's retraction segments.
    pub retraction_segment_row_counts: Arc<[u32]>,
    /// The scan.
    pub scan: RowScan,
}

/// Shows that a challenged claim is true.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnswerEvidence {
    /// The decrypted task.
    pub task: ChallengeTask,
    /// The row proof of its scan.
    pub proof: RowProof,
}

impl ChallengeEvidence {
    /// Verifies the claim, and returns the only challenge to `owner_key` that it justifies.
    pub fn derive_request(
        &self,
        trust: &Trust,
        catalog: &Catalog,
        owner_key: PublicKey,
    ) -> Result<ChallengeRequest, EvidenceError> {
        let &Self { ref claim, salt, ref contradiction } = self;
        let VerifiedClaim { context, mut cells } = claim.verify(trust, catalog)?;
        let root = &claim.root.signed.body;
        let mut task = ChallengeTask {
            salt,
            context,
            commitment: root.row_commitment.clone().ok_or(RowProofError::NoCommitment)?,
            counters: root.counters,
            retraction_segment_row_counts: root.retraction_segment_row_counts.clone(),
            scan: claim.scan().clone(),
        };
        let proving_time_ms = match contradiction.clone() {
            None => task.restrict_to_answer_limit(&mut cells, catalog.attributes())?,
            Some(contradiction) => {
                FraudProof { claim: claim.clone(), contradiction }.verify(trust, catalog)?;
                0
            }
        };
        Ok(ChallengeRequest {
            subject: claim.to_subject(),
            owner_key,
            encrypted_task: task.encrypt(&owner_key).ok_or(EvidenceError::InvalidOwnerKey)?.into(),
            claim_digest: task.hash_cells(&cells),
            proving_time_ms,
        })
    }
}

impl ChallengeTask {
    /// Returns the task of `challenge`, if `key` is that of its owner.
    pub fn decrypt(challenge: &Challenge, key: &SecretKey) -> Option<Self> {
        Self::decode_padded(&key.decrypt_bytes(&challenge.encrypted_task)?)
    }

    /// The log shows the size of every field but the scan, and the exact size of a scan can
    /// identify its code list. So a byte 1 and zeros pad the ciphertext to a power of two.
    fn encrypt(&self, owner_key: &PublicKey) -> Option<Vec<u8>> {
        let mut plaintext = encode(&(self, 1u8));
        let size_bytes =
            (PublicKey::EPHEMERAL_KEY_BYTES + plaintext.len()).max(MIN_ENCRYPTED_TASK_BYTES);
        plaintext.resize(size_bytes.next_power_of_two() - PublicKey::EPHEMERAL_KEY_BYTES, 0);
        owner_key.encrypt_bytes(&plaintext)
    }

    fn decode_padded(plaintext: &[u8]) -> Option<Self> {
        decode(&plaintext[..plaintext.iter().rposition(|&byte| byte != 0)?]).ok()
    }

    /// Returns the scans of the row proof.
    pub fn as_scans(&self) -> &[RowScan] {
        std::slice::from_ref(&self.scan)
    }

    /// Returns the digest of the claim that the task yields `cells`.
    pub fn hash_cells(&self, cells: &Cells) -> Hash {
        hash_value("vfq/challenged-claim/v1", &(self, cells))
    }

    /// Halves the scan and its claimed `cells` until an honest answer fits [`MAX_ANSWER_BYTES`], and
    /// returns its proving time. Otherwise an owner could evade challenges by claiming many cells.
    fn restrict_to_answer_limit(
        &mut self,
        cells: &mut Cells,
        schema: &[Attribute],
    ) -> Result<u64, EvidenceError> {
        for byte in self.salt {
            match self.compute_proving_time_ms(cells, schema) {
                Err(EvidenceError::AnswerTooLarge(_))
                    if halve_scan(&mut self.scan, cells, byte % 2 == 1) =>
                {
                    self.scan.validate(schema).map_err(RowProofError::from)?;
                }
                result => return result,
            }
        }
        self.compute_proving_time_ms(cells, schema)
    }

    /// Returns the time in which an honest owner can answer, or fails if it may be unable to.
    fn compute_proving_time_ms(
        &self,
        cells: &Cells,
        schema: &[Attribute],
    ) -> Result<u64, EvidenceError> {
        let (scans, size) =
            (self.as_scans(), RootSize::new(self.context.row_count, &self.counters));
        let size_bytes = bound_reply_bytes(
            schema,
            scans,
            std::slice::from_ref(cells),
            size,
            [&self.commitment.segment_row_counts, &self.retraction_segment_row_counts],
        )?;
        if size_bytes > MAX_ANSWER_BYTES {
            return Err(EvidenceError::AnswerTooLarge(size_bytes));
        }
        let (cost_us, row_count) =
            (estimate_proving_cost_us(scans, size), size.count_committed_rows());
        let time_us =
            cost_us * COST_TOLERANCE + row_count * ROW_TIME_US + size_bytes * BYTE_TIME_US;
        // The owner may be answering another challenge at the same time.
        let time_us = time_us * CONCURRENT_CHALLENGE_COUNT as u64;
        Ok(ANSWER_TIME_MS + time_us.div_ceil(1_000_000) * 1_000)
    }
}

/// Splits the rows at the median key of the group with the most keys, and restricts `scan` and
/// `cells` to one side. Levels are monotonic, so no cell has rows on both. Returns `false` if no
/// level has two keys.
fn halve_scan(scan: &mut RowScan, cells: &mut Cells, keeps_upper_half: bool) -> bool {
    let splits = scan.groups.iter().enumerate().filter_map(|(index, group)| {
        let Partition::Level(level) = group.partition else { return None };
        let keys = BTreeSet::from_iter(cells.keys().map(|key| &key[index]));
        let &median = keys.iter().nth((keys.len() / 2).max(1))?;
        Some((keys.len(), index, level.find_start(median), median.clone()))
    });
    let Some((_, index, start, median)) = splits.max() else { return false };
    let upper_values = ValueSet::range(start, None);
    let values = if keeps_upper_half { upper_values } else { upper_values.complement() };
    let condition = Predicate::in_set(scan.groups[index].attribute, values);
    scan.filter = Predicate::and([scan.filter.clone(), condition]);
    cells.retain(|key, _| (key[index] >= median) == keeps_upper_half);
    true
}

/// Returns an upper bound on the size of an honest owner's `cells` of `scans` with their row proof.
/// `segment_row_counts` are those of its rows and of its retractions.
pub fn bound_reply_bytes(
    schema: &[Attribute],
    scans: &[RowScan],
    cells: &[Cells],
    size: RootSize,
    segment_row_counts: [&[u32]; 2],
) -> Result<u64, RowProofError> {
    let max_cell_count = cells.iter().map(Cells::len).max().unwrap_or(0) as u32;
    let bound_bytes =
        |segments: Vec<u64>| bound_proof_bytes(schema, scans, size, &segments, max_cell_count);
    let listed = segment_row_counts.concat().into_iter().map(u64::from).collect();
    let row_count = size.count_committed_rows();
    let finest = vec![MIN_MEAN_SEGMENT_ROWS; row_count.div_ceil(MIN_MEAN_SEGMENT_ROWS) as usize];
    let mut size_bytes = bound_bytes(listed)?.min(bound_bytes(finest)?);
    for (scan, cells) in scans.iter().zip(cells) {
        let cell_bytes = CellCodec::new(scan, schema)?.encode_cells(cells).len();
        size_bytes = size_bytes.saturating_add(cell_bytes as u64);
    }
    Ok(size_bytes)
}

impl AnswerEvidence {
    /// Verifies that the proved cells are those of the claim that `answer` names.
    pub fn verify(&self, answer: &ChallengeAnswer, catalog: &Catalog) -> Result<(), EvidenceError> {
        self.verify_claim(answer.claim_digest, catalog.attributes())
    }

    fn verify_claim(&self, claim_digest: Hash, schema: &[Attribute]) -> Result<(), EvidenceError> {
        let Self { task, proof } = self;
        // The owner supplies the task, so only the digest bounds the cost of its argument.
        let cells = proof.decode_cells(task.as_scans(), schema, task.context.row_count)?;
        if task.hash_cells(&cells[0]) != claim_digest {
            return Err(EvidenceError::UnrelatedWrite);
        }
        proof.verify(task.context, task.as_scans(), schema)?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::aggregate::Aggregate;
    use vfq_core::base_schema::{
        AGE, DIAGNOSIS_CODE, DISPENSE_AMOUNT, SERVICE_DATE, SEX, build_base_schema,
    };
    use vfq_core::ids::{AttributeId, NetworkId, OwnerId};
    use vfq_core::level::Level;
    use vfq_core::row_scan::RowGrouping;
    use vfq_core::value::Value;
    use vfq_row_proof::{BlindingKey, CommittedRows, Layout, prove_scans, seal_segment};
    use vfq_rows::{Column, RowBatch};

    use super::*;

    /// Returns the task of a sum over all rows, by `attribute`.
    fn build_task(row_count: u64, attribute: AttributeId) -> ChallengeTask {
        let ranges = Layout::default().plan_append(row_count).into_iter();
        let segment_row_counts = ranges.map(|rows| (rows.end - rows.start) as u32).collect();
        let groups = vec![RowGrouping { attribute, partition: Partition::Level(Level::Exact) }];
        let (network, hash) = (NetworkId(Hash::ZERO), Hash::ZERO);
        ChallengeTask {
            salt: [0; 32],
            context: RootContext {
                network,
                owner: OwnerId(0),
                version: 1,
                row_count,
                commitment: hash,
            },
            commitment: RowCommitment { hash, segment_row_counts },
            counters: RowCounters::default(),
            retraction_segment_row_counts: [].into(),
            scan: RowScan {
                filter: Predicate::TRUE,
                groups,
                measures: vec![DISPENSE_AMOUNT, AGE],
                patients: None,
            },
        }
    }

    #[test]
    fn ciphertext_size_shows_only_the_magnitude_of_a_code_list() {
        let key = SecretKey::from_seed([1; 32]);
        let sizes = [0, 1, 2, 100, 300, 301, 450].map(|code_count| {
            let codes = (0..code_count).map(|index| format!("E{index:04}").as_str().into());
            let mut task = build_task(1_000, SEX);
            task.scan.filter = Predicate::In(DIAGNOSIS_CODE, codes.collect());
            // The encoding then ends in a zero, as the padding does.
            task.scan.measures.clear();
            let ciphertext = task.encrypt(&key.public_key()).unwrap();
            let plaintext = key.decrypt_bytes(&ciphertext).unwrap();
            assert_eq!(ChallengeTask::decode_padded(&plaintext), Some(task));
            ciphertext.len()
        });
        assert_eq!(sizes, [2_048, 2_048, 2_048, 2_048, 8_192, 8_192, 8_192]);
    }

    #[test]
    fn task_keeps_its_encoding_unless_the_root_has_counters() {
        let mut task = build_task(1_000, SEX);
        assert_eq!(encode(&task), encode(&(task.salt, task.context, &task.commitment, &task.scan)));
        (task.counters.retracted_count, task.retraction_segment_row_counts) = (5, [5].into());
        assert_eq!(decode::<ChallengeTask>(&encode(&task)).unwrap(), task);
    }

    #[test]
    fn proving_time_grows_with_pending_retractions() {
        let mut task = build_task(3_000_000, SEX);
        let [without, with] = [0, 1].map(|retracted_count| {
            task.counters = RowCounters { retracted_count, page_count: 11_720, ..task.counters };
            task.compute_proving_time_ms(&Cells::new(), &build_base_schema()).unwrap()
        });
        assert!(with > without + without / 5, "{without} ms and {with} ms");
    }

    #[test]
    fn proving_time_grows_with_the_rows_but_not_with_overstated_segments() {
        let compute_time_ms = |task: &ChallengeTask| {
            task.compute_proving_time_ms(&Cells::new(), &build_base_schema()).unwrap()
        };
        let [small, mut large] = [1_000, 50_000_000].map(|row_count| build_task(row_count, SEX));
        let (time_ms, cost_us) =
            (compute_time_ms(&large), estimate_proving_cost_us(large.as_scans(), 50_000_000));
        assert!(compute_time_ms(&small) < 10_000 && time_ms > 20 * cost_us / 1_000);
        for segment_row_count in [1 << 22, 50_000_000 / 2_500] {
            large.commitment.segment_row_counts = [segment_row_count; 2_500].into();
            assert!(compute_time_ms(&large) < time_ms + time_ms / 100);
        }
    }

    #[test]
    fn answer_to_another_task_is_rejected_before_its_argument_is_read() {
        let (task, schema) = (build_task(1_000, SEX), build_base_schema());
        let cells = CellCodec::new(&task.scan, &schema).unwrap().encode_cells(&Cells::new());
        let proof = RowProof { cells: vec![cells.into()], argument: vec![9; 100].into() };
        let claim_digest = task.hash_cells(&Cells::new());
        let evidence = AnswerEvidence { task, proof };
        let verify = |digest| evidence.verify_claim(digest, &schema).unwrap_err();
        assert!(matches!(verify(Hash::ZERO), EvidenceError::UnrelatedWrite));
        assert!(!matches!(verify(claim_digest), EvidenceError::UnrelatedWrite));
    }

    #[test]
    fn long_code_lists_can_be_challenged_at_large_owners() {
        for (row_count, code_count) in [(3_000_000, 20_000), (50_000_000, 3_000)] {
            let codes = (0..code_count)
                .map(|index| format!("E{:02}.{:03}", index % 100, index / 100).as_str().into());
            let mut task = build_task(row_count, SEX);
            task.scan.filter = Predicate::In(DIAGNOSIS_CODE, codes.collect());
            task.compute_proving_time_ms(&Cells::new(), &build_base_schema()).unwrap();
        }
    }

    fn build_cells(cell_count: u32) -> Cells {
        let total = Aggregate { count: 1, ..Aggregate::zero(2) };
        (0..cell_count)
            .map(|index| (vec![format!("A{index:06}").as_str().into()], total.clone()))
            .collect()
    }

    #[test]
    fn refuses_a_task_whose_honest_answer_may_be_too_large() {
        let (task, schema) = (build_task(50_000_000, DIAGNOSIS_CODE), build_base_schema());
        let compute_time =
            |cell_count| task.compute_proving_time_ms(&build_cells(cell_count), &schema);
        assert!(compute_time(100).is_ok());
        assert!(matches!(compute_time(200_000), Err(EvidenceError::AnswerTooLarge(_))));
    }

    #[test]
    fn claim_with_many_cells_is_challenged_in_a_part_that_the_salt_selects() {
        let restrict_cells = |cell_count, byte| {
            let mut task =
                ChallengeTask { salt: [byte; 32], ..build_task(50_000_000, DIAGNOSIS_CODE) };
            let mut cells = build_cells(cell_count);
            task.restrict_to_answer_limit(&mut cells, &build_base_schema()).unwrap();
            cells
        };
        assert_eq!(restrict_cells(100, 0).len(), 100);
        let [lower, upper] = [0, 1].map(|byte| restrict_cells(200_000, byte));
        assert_eq!((lower.len(), upper.len()), (3_125, 3_125));
        assert!(lower.keys().last() < upper.keys().next());
    }

    #[test]
    fn honest_owner_proves_each_half_of_its_claim() {
        const ROW_COUNT: u64 = 120;
        let schema = build_base_schema();
        let build_column = |attribute: AttributeId, get_value: fn(i64) -> Value| {
            let values = (0..ROW_COUNT as i64).map(|index| {
                let is_null = attribute != SERVICE_DATE && index % 7 == 0;
                if is_null { Value::Null } else { get_value(index) }
            });
            (attribute, Column::from_values(&schema[attribute.index()].value_type, values))
        };
        let columns = [
            build_column(SERVICE_DATE, |index| (20_400 + index).into()),
            build_column(DIAGNOSIS_CODE, |index| {
                ["E11", "E11.9", "E11.91", "I10"][index as usize % 4].into()
            }),
            build_column(AGE, |index| (8 + index % 15).into()),
            build_column(DISPENSE_AMOUNT, |index| (100 * (index % 30)).into()),
        ];
        let rows = RowBatch { row_count: ROW_COUNT as usize, columns: columns.into() };
        let mut task = build_task(ROW_COUNT, SEX);
        let key = BlindingKey::derive(&[7; 32], task.context.network, task.context.owner);
        let segment = seal_segment(&key, &schema, &rows, 0..ROW_COUNT).unwrap();
        let layout = &Layout { segments: vec![segment.summary.clone()] };
        task.commitment.hash = layout.compute_commitment();
        task.context.commitment = task.commitment.hash;
        let prove_task = |task: &ChallengeTask| {
            let rows = CommittedRows { layout, sources: &[&segment] };
            prove_scans(&task.context, &schema, rows, task.as_scans()).unwrap()
        };
        for levels in [
            [(DIAGNOSIS_CODE, Level::Exact), (SERVICE_DATE, Level::Year)],
            [(DIAGNOSIS_CODE, Level::Prefix(5)), (AGE, Level::Bucket(10))],
            [(SERVICE_DATE, Level::Month), (DISPENSE_AMOUNT, Level::Logarithmic(1_000))],
        ] {
            let groups = levels.map(|(attribute, level)| RowGrouping {
                attribute,
                partition: Partition::Level(level),
            });
            task.scan.groups = groups.into();
            task.scan.groups.sort();
            for keeps_upper_half in [false, true] {
                let (mut task, mut cells) = (task.clone(), prove_task(&task).cells.remove(0));
                while halve_scan(&mut task.scan, &mut cells, keeps_upper_half) {
                    let proof = RowProof::new(task.as_scans(), &schema, prove_task(&task));
                    let answer = AnswerEvidence { task: task.clone(), proof };
                    answer.verify_claim(task.hash_cells(&cells), &schema).unwrap();
                }
                assert_eq!(cells.len(), 1, "{levels:?}");
            }
        }
    }

    #[test]
    #[should_panic(expected = "known issue: a very long code list cannot be challenged")]
    fn known_issue_claim_with_a_very_long_code_list_can_be_challenged() {
        let codes = (0..20_000)
            .map(|index| format!("E{:02}.{:03}", index % 100, index / 100).as_str().into());
        let mut task = build_task(50_000_000, SEX);
        task.scan.filter = Predicate::In(DIAGNOSIS_CODE, codes.collect());
        let result = task.restrict_to_answer_limit(&mut Cells::new(), &build_base_schema());
        assert!(result.is_ok(), "known issue: a very long code list cannot be challenged");
    }
}
