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
mod products;

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use curve25519_dalek::{RistrettoPoint, Scalar};
use serde::Deserialize;
use vfq_sql::model::{Cells, OwnerId, Predicate, RowScan};

use self::argument::{Argument, GENERATORS, Table};
use self::columns::{Column, Columns, locate_columns};
use self::commitment::{Chunk, PrunedTree};
use self::formula::build_formula;
use self::marks::{MarkChallenges, add_marks, list_validated_attributes};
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

/// Some of the opened chunks, and the argument about their rows.
struct Part<'a> {
    argument: Argument<'a>,
    columns: &'a Columns,
    chunks: &'a [Chunk],
    /// The pages of `chunks` that hold `columns`.
    table: &'a Table,
    marks: Option<&'a MarkChallenges>,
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
    let decoded: (ScanProof, _) = postcard::take_from_bytes(proof)?;
    let is_fast = matches!(decoded.0, ScanProof::Fast(..));
    let (slot_count, trees, marks, arguments) = match decoded {
        (ScanProof::Version1(trees, arguments), []) => {
            (ATTRIBUTE_SLOTS, [trees, Vec::new()], Vec::new(), arguments)
        }
        (
            ScanProof::Version2(trees, marks, arguments) | ScanProof::Fast(trees, marks, arguments),
            [],
        ) => (GROUP_SLOTS, trees, marks, arguments),
        _ => bail!("the proof has trailing bytes"),
    };
    let node_counts = scans.iter().map(|scan| 1 + scan.groups.len() + count_nodes(&scan.filter));
    ensure!(node_counts.sum::<usize>() <= MAX_NODE_COUNT, "the scans have too many nodes");
    ensure!(cells.iter().all(|cells| cells.len() <= MAX_SCAN_GROUPS), "a scan has too many cells");

    // Step 1.
    ensure!(trees.iter().flatten().count() <= MAX_SEGMENT_COUNT, "the proof has too many segments");
    let mut attributes = BTreeSet::from_iter(scans.iter().flat_map(|scan| scan.attributes()));
    let mut groups = BTreeSet::new();
    if !trees[1].is_empty() {
        attributes.extend(list_validated_attributes(scans));
        let listed = trees.iter().flatten().flat_map(|tree| &tree.column_groups);
        groups.extend(listed.map(|&group| group as usize));
        ensure!(groups.len() <= MAX_GROUP_COUNT, "the segments have too many column groups");
    }
    let mut columns = locate_columns(&registry.schema, &attributes);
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
    ensure!(layout == *commitment, "the chunk trees do not match the row commitment");
    let row_count = root.row_count;
    ensure!(
        row_counts[0].checked_sub(row_counts[1]) == Some(row_count),
        "the rows and retractions of the segments, {row_counts:?}, do not leave row_count"
    );

    // Step 2.
    let context = (registry.trust.network(), owner, root.version.get_number()?, row_count, layout);
    let formats = columns.values().map(|column| (&column.value_type, column.group, column.slot));
    let claim = (context, Vec::from_iter(formats), scans, cells);
    let digest = match slot_count {
        ATTRIBUTE_SLOTS => hash_named("scans", (claim, &trees[0])),
        _ if is_fast => hash_named("fast-scans", (claim, &trees, &marks)),
        _ => hash_named("marked-scans", (claim, &trees, &marks)),
    };
    for cells in cells {
        let count: u128 = cells.values().map(|totals| u128::from(totals.count)).sum();
        ensure!(count <= row_count.into(), "a scan counts {count} rows, above row_count");
    }

    // Steps 3 and 4.
    let mut transcript = Argument::new(digest, &[], slot_count);
    let marks = add_marks(&marks, &mut chunks, &mut columns, &mut groups, &mut transcript)?;
    let (mut formulas, mut total) = (Vec::new(), Scalar::ZERO);
    for (scan, cells) in scans.iter().zip(cells) {
        let weight = transcript.draw()?;
        let (formula, sum) = build_formula(scan, cells, &columns, marks.as_ref(), &mut transcript)?;
        formulas.push((weight, formula));
        total += weight * sum;
    }
    let leaves = Vec::from_iter(formulas.iter().flat_map(|(_, formula)| formula.list_leaves()));
    for term in leaves.iter().copied().flatten() {
        let column = columns.get_mut(&term.attribute).expect("each attribute has a column");
        column.piece_starts.extend(term.steps.keys().cloned());
    }

    // Steps 5 and 6.
    let parts = divide_chunks(&chunks, leaves.len(), groups.len(), &columns);
    ensure!(arguments.len() == parts.len(), "expected {} arguments", parts.len());
    let mut committed_total = RistrettoPoint::default();
    for (index, (chunks, bytes)) in parts.into_iter().zip(arguments).enumerate() {
        let mut argument = Argument::new(hash_named("part", (digest, index)), bytes, slot_count);
        argument.is_fast = is_fast;
        let (part_total, message) = argument.read_total()?;
        committed_total += message;
        let table = &build_table(chunks, &groups);
        let marks = marks.as_ref();
        let mut part =
            Part { argument, columns: &columns, chunks, table, marks, point: Vec::new() };
        part.constrain_sum(part_total, &formulas)?;
        part.argument.verify_final_relation()?;
    }
    ensure!(committed_total == total * GENERATORS[0], "the parts do not add up to the cells");
    Ok(())
}

fn count_nodes<C>(filter: &Predicate<C>) -> usize {
    let (Predicate::And(operands) | Predicate::Or(operands)) = filter else { return 1 };
    1 + operands.iter().map(count_nodes).sum::<usize>()
}

fn divide_chunks<'a>(
    all: &'a [Chunk],
    leaf_count: usize,
    group_count: usize,
    columns: &Columns,
) -> Vec<&'a [Chunk]> {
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
