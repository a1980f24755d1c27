//! "Scan proof": shows that cells are the result of their scans on an owner's committed rows.

mod affine;
mod argument;
mod columns;
mod commitment;
mod formula;
mod fractions;
mod key_table;
mod lookup;
mod products;

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use curve25519_dalek::{RistrettoPoint, Scalar};
use vfq_sql::model::{Cells, OwnerId, Predicate, RowScan};

use self::argument::{Argument, GENERATORS, Table};
use self::columns::{Column, Columns, list_groups, locate_columns};
use self::commitment::{Chunk, PrunedTree};
use self::formula::build_formula;
use crate::cells::MAX_SCAN_GROUPS;
use crate::hashing::{Hash, hash_value};
use crate::state::Registry;

const CHUNK_ROWS: usize = 256;
const GROUP_SLOTS: usize = 9;
const MAX_TABLE_CHUNKS: usize = 4_096;
const MAX_SEGMENT_COUNT: usize = 4_096;
const MAX_NODE_COUNT: usize = 65_536;
const MAX_EXTRA_INTERVALS: usize = 1 << 18;

/// The version, the tree of each segment, and the argument of each part.
type ScanProof<'a> = (u32, Vec<PrunedTree>, Vec<&'a [u8]>);

/// Some of the opened chunks, and the argument about their rows.
struct Part<'a> {
    argument: Argument<'a>,
    columns: &'a Columns,
    chunks: &'a [Chunk],
    /// The pages of `chunks` that hold `columns`.
    table: &'a Table,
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
    let ((0, trees, arguments), []) = postcard::take_from_bytes::<ScanProof>(proof)? else {
        bail!("the proof has an unknown version or trailing bytes");
    };
    let node_counts = scans.iter().map(|scan| 1 + scan.groups.len() + count_nodes(&scan.filter));
    ensure!(node_counts.sum::<usize>() <= MAX_NODE_COUNT, "the scans have too many nodes");
    ensure!(cells.iter().all(|cells| cells.len() <= MAX_SCAN_GROUPS), "a scan has too many cells");

    // Step 1.
    ensure!(trees.len() <= MAX_SEGMENT_COUNT, "the proof has too many segments");
    let attributes = BTreeSet::from_iter(scans.iter().flat_map(|scan| scan.attributes()));
    let mut columns = locate_columns(&registry.schema, &attributes);
    let (mut layout, mut row_count, mut chunks) = (hash_named("no-rows", ()), 0, Vec::new());
    for tree in &trees {
        let (digest, opened_chunks) = tree.open(scans, &columns)?;
        layout = hash_named("layout", (layout, tree.row_count, &tree.column_groups, digest));
        row_count += tree.row_count as u64;
        chunks.extend(opened_chunks);
    }
    ensure!(layout == *commitment, "the chunk trees do not match the row commitment");
    ensure!(row_count == root.row_count, "the segments have {row_count} rows, not row_count");

    // Step 2.
    let context = (registry.trust.network(), owner, root.version.get_number()?, row_count, layout);
    let formats = columns.values().map(|column| (&column.value_type, column.group, column.slot));
    let digest = hash_named("scans", (context, Vec::from_iter(formats), scans, cells, &trees));

    // Steps 3 and 4.
    let mut transcript = Argument::new(digest, &[]);
    let (mut formulas, mut total) = (Vec::new(), Scalar::ZERO);
    for (scan, cells) in scans.iter().zip(cells) {
        let weight = transcript.draw()?;
        let (formula, sum) = build_formula(scan, cells, &columns, &mut transcript)?;
        formulas.push((weight, formula));
        total += weight * sum;
    }
    let leaves = Vec::from_iter(formulas.iter().flat_map(|(_, formula)| formula.list_leaves()));
    for term in leaves.iter().copied().flatten() {
        let column = columns.get_mut(&term.attribute).expect("each attribute has a column");
        column.piece_starts.extend(term.steps.keys().cloned());
    }

    // Steps 5 and 6.
    let parts = divide_chunks(&chunks, leaves.len(), &columns);
    ensure!(arguments.len() == parts.len(), "expected {} arguments", parts.len());
    let mut committed_total = RistrettoPoint::default();
    for (index, (chunks, bytes)) in parts.into_iter().zip(arguments).enumerate() {
        let mut argument = Argument::new(hash_named("part", (digest, index)), bytes);
        let (part_total, message) = argument.read_total()?;
        committed_total += message;
        let table = &build_table(chunks, &columns);
        let mut part = Part { argument, columns: &columns, chunks, table, point: Vec::new() };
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

fn divide_chunks<'a>(all: &'a [Chunk], leaf_count: usize, columns: &Columns) -> Vec<&'a [Chunk]> {
    let mut width = 1 + 5 * leaf_count + GROUP_SLOTS * list_groups(columns).len();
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
fn build_table(chunks: &[Chunk], columns: &Columns) -> Table {
    let groups = list_groups(columns).into_iter().map(|group| {
        let get_page = |chunk: &Chunk| chunk.pages.get(&group).copied().unwrap_or_default();
        (group, chunks.iter().map(get_page).collect())
    });
    Table { chunk_count: chunks.len(), groups: groups.collect() }
}

/// Computes `hash(name, value)`.
fn hash_named(name: &str, value: impl serde::Serialize) -> Hash {
    hash_value(&format!("vfq/row-proof/{name}/v1"), value)
}
