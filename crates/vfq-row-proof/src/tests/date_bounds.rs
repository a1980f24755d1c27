//! Owners that use date bounds to omit a selected row, or to give one row two dates.

use std::iter::repeat_n;
use std::ops::Range;

use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE, SERVICE_DATE};
use vfq_core::encoding::encode;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::value::{MAX_DATE, MIN_DATE, Value};
use vfq_core::value_set::ValueSet;
use vfq_rows::RowBatch;

use super::owner::{Owner, build_rows, count_value, load_base_rows};
use super::transitions::{load_halves, verify_merge};
use super::{Secret, run_malicious_prover};
use crate::VerifyError::*;
use crate::chunk_tree::{Bounds, ChunkHeader, ItemContent, PrunedTree, TreeItem, TreeNode};
use crate::generators::ProofVersion;
use crate::scan_plan::ScanPlan;
use crate::scan_proof::ScanProof;
use crate::*;

/// The index of the date in [`Bounds`].
const DATE: usize = 2;
const MAX_KEY: u64 = (MAX_DATE - MIN_DATE + 1) as u64;
/// The least and the greatest key of period 100.
const FIRST_KEY: u64 = 100 << 8;
const LAST_KEY: u64 = FIRST_KEY + 255;
/// The date key of each run of 16 chunks.
const KEYS: [u64; 4] = [0, FIRST_KEY, LAST_KEY + 1, MAX_KEY];

fn decode_date(key: u64) -> Value {
    if key == 0 { Value::Null } else { (MIN_DATE + key as i64 - 1).into() }
}

/// Returns 4,096 rows for each of [`KEYS`], except that the first with `old_key` has `new_key`.
fn build_changed_rows(old_key: u64, new_key: u64) -> RowBatch {
    let list_run =
        |key| [if key == old_key { new_key } else { key }].into_iter().chain(repeat_n(key, 4_095));
    build_rows(SERVICE_DATE, KEYS.into_iter().flat_map(list_run).map(decode_date))
}

fn build_original_rows() -> RowBatch {
    build_changed_rows(0, 0)
}

/// Returns a strategy that commits to `new_key` in the first row with `old_key`, in the same bounds.
fn replace_key(old_key: u64, new_key: u64) -> impl FnMut(Secret) + Clone {
    let mut new_key = Some(new_key);
    move |secret| {
        if let Secret::EncodedPage(page) = secret
            && page.get_slot(SERVICE_DATE.index())[0] == old_key
        {
            page.get_slot_mut(SERVICE_DATE.index())[0] = new_key.take().unwrap_or(old_key);
        }
    }
}

fn list_headers(owner: &Owner) -> Vec<ChunkHeader> {
    let scans = count_value(AGE, 1);
    let proved = owner.prove_scans(&scans).unwrap();
    let plan = ScanPlan::new(&owner.schema, &scans, None).unwrap();
    ScanProof::decode(&proved.proof).unwrap().open_trees(&plan).unwrap().1
}

/// The length of `headers` must be a power of two.
fn hash_subtree(headers: &[ChunkHeader]) -> TreeNode {
    match headers.split_at(headers.len() / 2) {
        ([], [header]) => TreeNode::from_chunk(&[header.find_commitment(0)], header.bounds),
        (left, right) => TreeNode::from_children([left, right].map(hash_subtree)),
    }
}

/// Returns the tree that omits only the subtree of `chunks`, with `periods` or else its true bounds.
fn omit_subtree(
    headers: &[ChunkHeader],
    chunks: Range<usize>,
    periods: Option<[u64; 2]>,
) -> PrunedTree {
    let TreeNode { digests, mut bounds } = hash_subtree(&headers[chunks.clone()]);
    bounds.0[DATE] = periods.unwrap_or(bounds.0[DATE]);
    let omitted = ItemContent::Omitted { chunk_count: chunks.len() as u32, digests };
    let mut nodes: Vec<_> = (headers.iter())
        .map(|header| (header.bounds, ItemContent::Chunk([header.find_commitment(0)].into())))
        .collect();
    nodes.splice(chunks, [(bounds, omitted)]);
    let items = nodes.into_iter().scan(Bounds::ALL, |previous, (bounds, content)| {
        let bounds_changes = bounds.list_changes(std::mem::replace(previous, bounds));
        Some(TreeItem { bounds_changes, content })
    });
    PrunedTree {
        row_count: MIN_SORTED_ROW_COUNT,
        column_groups: vec![0],
        other_roots: Vec::new(),
        items: items.collect(),
    }
}

/// Verifies a proof without arguments. It is `Malformed` if `tree` is valid and opens a chunk.
fn verify_tree(owner: &Owner, scans: &[RowScan; 1], tree: PrunedTree) -> Result<(), VerifyError> {
    let trees = Lists { rows: vec![tree], retractions: Vec::new() };
    let proof =
        ScanProof { version: ProofVersion::V2, trees, marks: Vec::new(), arguments: Vec::new() };
    owner.verify_scans(scans, &ProvedCells { cells: vec![Cells::new()], proof: encode(&proof) })
}

const MISSING_ARGUMENT: VerifyError = Malformed("it does not have one argument for each part");

#[test]
fn omits_a_subtree_exactly_if_the_filter_selects_no_date_in_its_bounds() {
    let owner = load_base_rows(&build_original_rows());
    let headers = list_headers(&owner);
    let edge_keys = [1, 256, FIRST_KEY, LAST_KEY, MAX_KEY >> 8 << 8, MAX_KEY];
    let dates = edge_keys.into_iter().flat_map(|key| key - 1..=key + 1).map(decode_date);
    let sets = (dates.chain([(MIN_DATE - 1).into()]))
        .flat_map(|date| [ValueSet::single(date.clone()), ValueSet::range(date, None)]);
    let is_null = |attribute| Predicate::In(attribute, ValueSet::single(Value::Null));
    let filters = sets.map(|set| Predicate::In(SERVICE_DATE, set)).flat_map(|condition| {
        [
            Predicate::Or(vec![condition.clone(), is_null(SERVICE_DATE)]),
            Predicate::Or(vec![condition.clone(), is_null(DIAGNOSIS_CODE)]),
            Predicate::And(vec![condition.clone(), is_null(DIAGNOSIS_CODE)]),
            condition,
        ]
    });
    for filter in filters.flat_map(|filter| [filter.complement(), filter]) {
        let scans = [RowScan {
            filter: filter.clone(),
            groups: Vec::new(),
            measures: Vec::new(),
            patients: None,
        }];
        let is_selected = |key| {
            filter.evaluate(&|attribute, set| {
                set.contains(&decode_date(if attribute == SERVICE_DATE { key } else { 0 }))
            })
        };
        for (chunks, mut keys) in [
            (0..1, 0..=255),
            (16..17, FIRST_KEY..=LAST_KEY),
            (63..64, MAX_KEY >> 8 << 8..=MAX_KEY),
            (0..32, 0..=LAST_KEY),
            (32..64, LAST_KEY + 1..=MAX_KEY),
        ] {
            let expected = if keys.any(is_selected) { OmittedChunk } else { MISSING_ARGUMENT };
            let result = verify_tree(&owner, &scans, omit_subtree(&headers, chunks.clone(), None));
            assert_eq!(result, Err(expected), "chunks {chunks:?}, filter {filter:?}");
        }
    }
}

#[test]
fn rejects_a_subtree_that_is_omitted_under_uncommitted_date_bounds() {
    let owner = load_base_rows(&build_original_rows());
    let (headers, scans) = (list_headers(&owner), count_value(SERVICE_DATE, Value::Null));
    for chunks in [0..1, 0..2, 0..32, 0..64] {
        let last_period = headers[chunks.end - 1].bounds.0[DATE][1].max(1);
        let tree = omit_subtree(&headers, chunks, Some([1, last_period]));
        assert_eq!(verify_tree(&owner, &scans, tree), Err(CommitmentMismatch));
    }
}

/// The leaves have true bounds, but the commitment excludes period 0 from those of an ancestor.
#[test]
fn never_opens_a_subtree_whose_committed_date_bounds_exclude_a_child() {
    let mut owner = load_base_rows(&build_original_rows());
    let (headers, scans) = (list_headers(&owner), count_value(SERVICE_DATE, Value::Null));
    for (chunks, expected) in [(0..32, Err(MISSING_ARGUMENT)), (0..64, Ok(()))] {
        let last_period = headers[chunks.end - 1].bounds.0[DATE][1];
        let tree = omit_subtree(&headers, chunks, Some([1, last_period]));
        owner.segments[0].summary = tree.open_chunks(&[0], &|_| false).unwrap().0;
        assert_eq!(verify_tree(&owner, &scans, tree), expected);
        let opened = omit_subtree(&headers, 32..64, None);
        assert_eq!(verify_tree(&owner, &scans, opened), Err(CommitmentMismatch));
    }
}

#[test]
fn date_outside_its_bounds_never_counts_as_its_committed_value() {
    const POSITION: usize = 4_096;
    let rows = build_original_rows();
    let load_owner =
        |key| run_malicious_prover(replace_key(FIRST_KEY, key), || load_base_rows(&rows));
    let count_keys = |keys: &[u64]| {
        Vec::from_iter(keys.iter().flat_map(|&key| count_value(SERVICE_DATE, decode_date(key))))
    };
    let changed_rows = build_changed_rows(FIRST_KEY, LAST_KEY);
    load_owner(LAST_KEY).assert_proves(&changed_rows, &count_keys(&[FIRST_KEY, LAST_KEY]));
    for key in [0, FIRST_KEY - 1, LAST_KEY + 1] {
        let (owner, scans) = (load_owner(key), count_keys(&[0, FIRST_KEY, key]));
        // In `rows`, the row has the lower bound.
        owner.assert_proves(&rows, &count_keys(&[key]));
        owner.assert_rejected(&scans, |_| {});
        // The row uses an entry of another chunk's bounds, if one has its key.
        owner.assert_rejected(&scans, move |secret| {
            if let Secret::Positions(indexes, entries) = secret
                && let Some(entry) =
                    entries.iter().find(|entry| entry.key[0] == key && entry.interval != 0)
            {
                entries[indexes[POSITION] as usize] = entry.clone();
            }
        });
        // The row keeps its key, but uses the interval of the next row.
        let expected_cells = load_base_rows(&rows).prove_scans(&scans).unwrap().cells;
        owner.assert_rejected(&scans, move |secret| match secret {
            Secret::Cells(cells) => cells.clone_from_slice(&expected_cells),
            Secret::Positions(indexes, entries) => {
                entries[indexes[POSITION] as usize].interval =
                    entries[indexes[POSITION + 1] as usize].interval;
            }
            _ => {}
        });
    }
}

/// Both sides commit to the same keys, so only the lookup can reject the merge.
#[test]
fn rejects_a_merge_that_moves_one_date_into_or_out_of_its_bounds() {
    let rows = build_original_rows();
    for key in [LAST_KEY, LAST_KEY + 1, FIRST_KEY - 1, 0] {
        let expected = if key == LAST_KEY { Ok(()) } else { Err(InvalidArgument) };
        let forged = run_malicious_prover(replace_key(FIRST_KEY, key), || load_base_rows(&rows));
        let honest = load_base_rows(&build_changed_rows(FIRST_KEY, key));
        for [old, new] in [[&honest, &forged], [&forged, &honest]] {
            assert_eq!(verify_merge(old, new.segments[0].clone(), |_| {}), expected, "key {key}");
        }
    }
}

/// `MAX_KEY + 1` has the last period. It stands for NULL before the merge, and for a date after it.
#[test]
fn rejects_a_merge_that_sorts_an_invalid_date_into_the_last_period() {
    let rows = build_original_rows();
    for (key, expected) in [(MAX_KEY - 1, Ok(())), (MAX_KEY + 1, Err(InvalidArgument))] {
        let [old, new] = [load_halves, load_base_rows].map(|load_owner| {
            run_malicious_prover(replace_key(MAX_KEY, key), || load_owner(&rows))
        });
        assert_eq!(verify_merge(&old, new.segments[0].clone(), |_| {}), expected, "key {key}");
    }
}
