//! "Scan proof": shows that cells are the result of their scans on an owner's committed rows.

mod affine;
mod argument;
mod columns;
mod commitment;
mod formula;
mod fractions;
mod key_table;
mod lookup;
mod marks;
mod patients;
mod products;
mod witness_tables;

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use curve25519_dalek::{RistrettoPoint, Scalar};
use serde::Deserialize;
use vfq_sql::model::{Attribute, Cells, OwnerId, Predicate, RowScan};

use self::argument::{Argument, GENERATORS, Table};
use self::columns::{Column, Columns, locate_columns};
use self::commitment::{Chunk, PrunedTree};
use self::formula::{Formula, build_formula};
use self::fractions::Series;
use self::marks::{add_marks, list_validated_attributes};
use self::patients::{PatientProof, verify_patient_proof};
use crate::cells::MAX_SCAN_GROUPS;
use crate::hashing::{Hash, hash_value};
use crate::state::Registry;

const CHUNK_ROWS: usize = 256;
/// The slots of a page that attributes fill.
const ATTRIBUTE_SLOTS: usize = 9;
const GROUP_SLOTS: usize = 10;
const MAX_GROUP_COUNT: usize = 4_096;
const MAX_TABLE_CHUNKS: usize = 4_096;
const MAX_SEGMENT_COUNT: usize = 4_096;
const MAX_NODE_COUNT: usize = 65_536;
const MAX_EXTRA_INTERVALS: usize = 1 << 18;

#[derive(Deserialize)]
enum ScanProof<'a> {
    /// The tree of each segment, and the argument of each part.
    Version1(Vec<PrunedTree>, #[serde(borrow)] Vec<&'a [u8]>),
    /// The trees of the rows and of the retractions, the marks, and the arguments.
    Version2([Vec<PrunedTree>; 2], Vec<[u8; 32]>, #[serde(borrow)] Vec<&'a [u8]>),
    Fast([Vec<PrunedTree>; 2], Vec<[u8; 32]>, #[serde(borrow)] Vec<&'a [u8]>),
}

/// A [`ScanProof`] of any version.
struct DecodedProof<'a> {
    /// The index of its variant.
    version: u8,
    trees: [Vec<PrunedTree>; 2],
    marks: Vec<[u8; 32]>,
    arguments: Vec<&'a [u8]>,
}

/// The network, the owner, and the version, the `row_count` and the row commitment of its root.
pub type Context = (Hash, OwnerId, u64, u64, Hash);

/// Some of the opened chunks, and the argument about their rows.
struct Part<'a, 'b> {
    argument: Argument<'b>,
    columns: &'a Columns,
    chunks: &'a [Chunk],
    /// The pages of `chunks` that hold `columns`.
    table: &'a Table,
    /// Further fractions, which share the trees of the lookup.
    series: Vec<Series<'a>>,
    /// The point of the current claims.
    point: Vec<Scalar>,
}

pub fn verify_row_proof(
    proof: &[u8],
    owner: OwnerId,
    scans: &[&RowScan],
    cells: &[Cells],
    registry: &Registry,
) -> Result<()> {
    let root = registry.get_owner(owner).root.as_ref().map(|signed| &signed.body);
    let Some((root, commitment)) = root.and_then(|root| Some((root, root.get_commitment()?)))
    else {
        bail!("no row commitment")
    };
    let version = root.version.get_number()?;
    let context = (registry.trust.network(), owner, version, root.row_count, *commitment);
    verify_scans(proof, &context, scans, cells, &registry.schema)
}

/// Verifies that `cells`, which have the shapes of the valid `scans`, are their results.
pub fn verify_scans(
    proof: &[u8],
    context: &Context,
    scans: &[&RowScan],
    cells: &[Cells],
    schema: &[Attribute],
) -> Result<()> {
    check_node_count(scans)?;
    for cells in cells {
        ensure!(cells.len() <= MAX_SCAN_GROUPS, "a scan has too many cells");
        let count: u128 = cells.values().map(|totals| u128::from(totals.count)).sum();
        ensure!(count <= context.3.into(), "a scan counts {count} rows, above row_count");
    }
    let claims = scans.iter().copied().zip(cells);
    let (patient_claims, others): (Vec<_>, Vec<_>) = claims.partition(|it| it.0.patients.is_some());
    if patient_claims.is_empty() {
        return verify_ordinary_scans(proof, context, others, schema);
    }
    let ((other_proof, proofs), []): ((&[u8], Vec<PatientProof>), _) =
        postcard::take_from_bytes(proof)?
    else {
        bail!("the proof has trailing bytes")
    };
    ensure!(proofs.len() == patient_claims.len(), "expected a proof for each patient scan");
    for (proof, (scan, cells)) in proofs.iter().zip(patient_claims) {
        verify_patient_proof(proof, context, scan, cells, schema)?;
    }
    if others.is_empty() && other_proof.is_empty() {
        return Ok(());
    }
    ensure!(!others.is_empty(), "the proof is also of other scans");
    verify_ordinary_scans(other_proof, context, others, schema)
}

fn verify_ordinary_scans(
    proof: &[u8],
    context: &Context,
    claims: Vec<(&RowScan, &Cells)>,
    schema: &[Attribute],
) -> Result<()> {
    let (proof, (scans, cells)): (_, (Vec<_>, Vec<_>)) =
        (DecodedProof::new(proof)?, claims.into_iter().unzip());
    let (mut columns, mut groups, mut chunks) =
        open_trees(&proof.trees, context, &scans, BTreeSet::new(), schema)?;

    // Step 2.
    let formats = columns.values().map(|column| (&column.value_type, column.group, column.slot));
    let claim = (context, Vec::from_iter(formats), &scans, &cells);
    let digest = match proof.version {
        0 => hash_named("scans", (claim, &proof.trees[0])),
        1 => hash_named("marked-scans", (claim, &proof.trees, &proof.marks)),
        _ => hash_named("fast-scans", (claim, &proof.trees, &proof.marks)),
    };

    // Steps 3 and 4.
    let mut transcript = Argument::new(digest, &[], GROUP_SLOTS);
    let marks = add_marks(&proof.marks, &mut chunks, &mut columns, &mut groups, &mut transcript)?;
    let (mut formulas, mut total) = (Vec::new(), Scalar::ZERO);
    for (scan, cells) in scans.iter().zip(cells) {
        let weight = transcript.draw()?;
        let (formula, sum) = build_formula(scan, cells, &columns, marks.as_ref(), &mut transcript)?;
        formulas.push((weight, formula));
        total += weight * sum;
    }
    add_pieces(&formulas, &mut columns);

    // Steps 5 and 6.
    let parts = divide_chunks(&chunks, &formulas, groups.len(), &columns);
    ensure!(proof.arguments.len() == parts.len(), "expected {} arguments", parts.len());
    let mut committed_total = RistrettoPoint::default();
    for (index, chunks) in parts.into_iter().enumerate() {
        let mut argument = proof.start_argument(digest, index);
        let part_total = argument.reserve_total();
        committed_total += argument.read_reserved_total()?;
        let table = &build_table(chunks, &groups);
        let series = Vec::from_iter(marks.iter().map(|marks| marks.build_series(table, chunks)));
        let mut part =
            Part { argument, columns: &columns, chunks, table, series, point: Vec::new() };
        part.constrain_sum(part_total, &formulas)?;
        part.argument.verify_final_relation()?;
    }
    ensure!(committed_total == total * GENERATORS[0], "the parts do not add up to the cells");
    Ok(())
}

impl<'a> DecodedProof<'a> {
    fn new(bytes: &'a [u8]) -> Result<Self> {
        let (version, trees, marks, arguments) = match postcard::take_from_bytes(bytes)? {
            (ScanProof::Version1(trees, arguments), []) => {
                (0, [trees, Vec::new()], Vec::new(), arguments)
            }
            (ScanProof::Version2(trees, marks, arguments), []) => (1, trees, marks, arguments),
            (ScanProof::Fast(trees, marks, arguments), []) => (2, trees, marks, arguments),
            _ => bail!("the proof has trailing bytes"),
        };
        Ok(Self { version, trees, marks, arguments })
    }

    fn start_argument(&self, digest: Hash, index: usize) -> Argument<'a> {
        let slot_count = if self.version == 0 { ATTRIBUTE_SLOTS } else { GROUP_SLOTS };
        let seed = hash_named("part", (digest, index));
        let mut argument = Argument::new(seed, self.arguments[index], slot_count);
        argument.is_fast = self.version == 2;
        argument
    }
}

/// Step 1. Returns the columns and the groups that the proof reads, and the opened chunks. The groups
/// include `groups`.
fn open_trees(
    trees: &[Vec<PrunedTree>; 2],
    &(.., row_count, commitment): &Context,
    scans: &[&RowScan],
    mut groups: BTreeSet<usize>,
    schema: &[Attribute],
) -> Result<(Columns, BTreeSet<usize>, Vec<Chunk>)> {
    ensure!(trees.iter().flatten().count() <= MAX_SEGMENT_COUNT, "the proof has too many segments");
    let mut attributes = BTreeSet::from_iter(scans.iter().flat_map(|scan| scan.attributes()));
    if !trees[1].is_empty() {
        attributes.extend(list_validated_attributes(scans));
        let listed = trees.iter().flatten().flat_map(|tree| &tree.column_groups);
        let listed = BTreeSet::from_iter(listed.map(|&group| group as usize));
        ensure!(listed.len() <= MAX_GROUP_COUNT, "the segments have too many column groups");
        groups.extend(listed);
    }
    let columns = locate_columns(schema, &attributes);
    groups.extend(columns.values().map(|column| column.group));
    let (mut chains, mut row_counts, mut chunks) =
        ([hash_named("no-rows", ()); 2], [0, 0], Vec::new());
    for (list, trees) in trees.iter().enumerate() {
        for tree in trees {
            let (digest, opened_chunks) = tree.open(scans, &columns, &groups, list == 1)?;
            let summary = (tree.row_count, &tree.column_groups, digest);
            chains[list] = hash_named("layout", (chains[list], summary));
            row_counts[list] += tree.row_count as u64;
            chunks.extend(opened_chunks);
        }
    }
    let layout = if trees[1].is_empty() { chains[0] } else { hash_named("retractions", chains) };
    ensure!(layout == commitment, "the chunk trees do not match the row commitment");
    ensure!(
        row_counts[0].checked_sub(row_counts[1]) == Some(row_count),
        "the rows and retractions of the segments, {row_counts:?}, do not leave row_count"
    );
    Ok((columns, groups, chunks))
}

/// Starts a piece at each step of `formulas`.
fn add_pieces(formulas: &[(Scalar, Formula)], columns: &mut Columns) {
    for term in formulas.iter().flat_map(|(_, formula)| formula.list_leaves()).flatten() {
        let column = columns.get_mut(&term.attribute).expect("each attribute has a column");
        column.piece_starts.extend(term.steps.keys().cloned());
    }
}

fn check_node_count(scans: &[&RowScan]) -> Result<()> {
    let mut node_count = 0;
    for scan in scans {
        let filters = scan.list_filters().chain(scan.patients.iter().map(|it| &it.cohort));
        node_count += scan.count_groupings() + filters.map(|it| 1 + count_nodes(it)).sum::<usize>();
    }
    ensure!(node_count <= MAX_NODE_COUNT, "the scans have too many nodes");
    Ok(())
}

fn count_nodes<C>(filter: &Predicate<C>) -> usize {
    let (Predicate::And(operands) | Predicate::Or(operands)) = filter else { return 1 };
    1 + operands.iter().map(count_nodes).sum::<usize>()
}

fn divide_chunks<'a>(
    all: &'a [Chunk],
    formulas: &[(Scalar, Formula)],
    group_count: usize,
    columns: &Columns,
) -> Vec<&'a [Chunk]> {
    let leaf_count: usize = formulas.iter().map(|(_, formula)| formula.list_leaves().len()).sum();
    let mut width = 1 + 5 * leaf_count + ATTRIBUTE_SLOTS * group_count;
    for column in columns.values().filter(|column| column.has_key_table()) {
        width += 16 + key_table::count_slots(column);
    }
    let part_size = 1 << ((1 << 18) / width).clamp(1, MAX_TABLE_CHUNKS).ilog2();
    let part_count = all.len().div_ceil(part_size);
    let find_start = |index| all.len() * index / part_count;
    let parts = (0..part_count).map(|index| &all[find_start(index)..find_start(index + 1)]);
    parts.flat_map(|part| halve_part(part, columns)).collect()
}

fn halve_part<'a>(part: &'a [Chunk], columns: &Columns) -> Vec<&'a [Chunk]> {
    let has_too_many_intervals = |column: &Column| {
        let max_count = column.piece_starts.len() + MAX_EXTRA_INTERVALS;
        lookup::list_intersections(column, part).nth(max_count).is_some()
    };
    if !columns.values().any(has_too_many_intervals) {
        return vec![part];
    }
    let (first, second) = part.split_at(part.len() / 2);
    [halve_part(first, columns), halve_part(second, columns)].concat()
}

/// The page of a group that a segment does not list is the identity.
fn build_table(chunks: &[Chunk], groups: &BTreeSet<usize>) -> Table {
    let groups = groups.iter().map(|&group| {
        let get_page = |chunk: &Chunk| chunk.pages.get(&group).copied().unwrap_or_default();
        (group, chunks.iter().map(get_page).collect())
    });
    Table { chunk_count: chunks.len(), group_slots: GROUP_SLOTS, groups: groups.collect() }
}

/// Computes `hash(name, value)`.
fn hash_named(name: &str, value: impl serde::Serialize) -> Hash {
    hash_value(&format!("vfq/row-proof/{name}/v1"), value)
}
