//! Row proofs: `docs/row-proofs.md`. This module is "Scan proof", and names its steps.

mod commitment;
mod formula;
mod fractions;
mod lookup;
mod relation;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use curve25519_dalek::{RistrettoPoint, Scalar};

use self::commitment::{Chunk, Column, Columns, PrunedTree, hash_value, list_columns};
use self::formula::{Formula, constrain_sum};
use self::relation::{Argument, GENERATORS, Table, decode_point, iterate_powers};
use crate::encoding::Hash;
use crate::model::*;

/// Verifies that `cells` are the results of `scans` on the rows of the root in `context`.
pub fn verify_scan_proof(
    proof: &[u8],
    context @ (_network, _owner, _version, row_count, commitment): (Hash, usize, u64, u64, Hash),
    schema: &[Type],
    scans: &[&RowScan],
    cells: &[Cells],
) -> Result<()> {
    let ((version, trees, arguments), rest): ((u32, Vec<PrunedTree>, Vec<_>), _) =
        postcard::take_from_bytes(proof)?;
    ensure!(version == 0 && rest.is_empty(), "the proof has version {version} or trailing bytes");
    let mut columns = list_columns(schema, scans);
    let groups = BTreeSet::from_iter(columns.values().map(|column| column.group));

    // Step 1: the trees hash to the commitment, and omit no chunk that a filter can select.
    let (mut layout, mut chunks) = (hash_value("no-rows", &()), Vec::new());
    for tree in &trees {
        let digest = tree.open_segment(&columns, scans, &mut chunks)?;
        layout = hash_value("layout", &(layout, tree.row_count, &tree.column_groups, digest));
    }
    let total_row_count: u64 = trees.iter().map(|tree| tree.row_count).sum();
    ensure!((layout, total_row_count) == (commitment, row_count), "the commitment does not match");

    // Step 2: the digest. Decoded cells always have their scan's shape and a positive count.
    let formats = columns.values().map(|column| (column.value_type, column.group, column.slot));
    let digest = hash_value("scans", &(context, Vec::from_iter(formats), scans, cells, &trees));

    // Steps 3 and 4: the pieces, the formulas and the total that the cells imply.
    for (scan, cells) in scans.iter().zip(cells) {
        divide_columns(&mut columns, scan, cells);
    }
    let mut transcript = Argument::new(digest, &[]);
    let (mut formulas, mut total) = (Vec::new(), Scalar::ZERO);
    for (scan, cells) in scans.iter().zip(cells) {
        let weight = transcript.draw_challenge()?;
        let (formula, scan_total) = build_formula(scan, cells, &columns, &mut transcript)?;
        formulas.push((weight, formula));
        total += weight * scan_total;
    }

    // Step 5: the parts.
    let leaf_count: usize = formulas.iter().map(|(_, formula)| formula.count_leaves()).sum();
    let key_tables = columns.values().filter_map(lookup::count_key_table_slots);
    let key_table_width: usize = key_tables.map(|slot_count| 16 + slot_count).sum();
    let width = 1 + 5 * leaf_count + 9 * groups.len() + key_table_width;
    let part_count = chunks.len().div_ceil(1 << ((1 << 18) / width).clamp(1, 4_096).ilog2());
    let find_start = |index| chunks.len() * index / part_count;
    let parts = (0..part_count).map(|index| &chunks[find_start(index)..find_start(index + 1)]);
    let parts = Vec::from_iter(parts.flat_map(|part| halve_part(part, &columns)));

    // Step 6: the arguments.
    ensure!(arguments.len() == parts.len(), "expected {} arguments", parts.len());
    let mut committed_total = RistrettoPoint::default();
    for (index, (part, bytes)) in parts.into_iter().zip(arguments).enumerate() {
        let row_counts = part.iter().map(|chunk| chunk.row_count).collect();
        let mut table = Table { row_counts, pages: BTreeMap::new() };
        for group in &groups {
            let pages = part.iter().map(|chunk| *chunk.pages.get(group).unwrap_or(&[0; 32]));
            table.pages.insert(*group, pages.map(decode_point).collect::<Result<_>>()?);
        }
        let mut argument = Argument::new(hash_value("part", &(digest, index)), bytes);
        committed_total += constrain_sum(&mut argument, &formulas, &columns, (&table, part))?;
        argument.verify_constraints()?;
    }
    ensure!(committed_total == total * GENERATORS[0], "the total does not match the cells");
    Ok(())
}

fn divide_columns(columns: &mut Columns, scan: &RowScan, cells: &Cells) {
    for (attribute, column) in columns {
        let mut starts = Vec::from_iter(scan.measures.contains(attribute).then(|| vec![1]));
        for (_, boundaries) in scan.filter.list_sets().iter().filter(|set| set.0 == *attribute) {
            starts.extend(column.encode_set(boundaries).0);
        }
        if let Some(index) = scan.groups.iter().position(|group| group.0 == *attribute) {
            let values = list_claimed_values(cells, index);
            starts.extend(list_exponents(column, &scan.groups[index].1, &values).into_keys());
        }
        column.piece_starts.extend(starts);
        column.piece_starts.sort();
        column.piece_starts.dedup();
    }
}

/// Returns the distinct values of the grouping with `index`. The exponent of each is its position.
fn list_claimed_values(cells: &Cells, index: usize) -> Vec<&Value> {
    BTreeSet::from_iter(cells.keys().map(|key| &key[index])).into_iter().collect()
}

/// Returns thresholds from 0, each with the exponent of the keys from there to the next.
fn list_exponents(
    column: &Column,
    partition: &Partition,
    values: &[&Value],
) -> BTreeMap<Key, usize> {
    let mut exponents = BTreeMap::from([(vec![0; column.word_count], values.len())]);
    if let Partition::Classes(boundaries, _) = partition {
        for start in [Value::Null].iter().chain(boundaries) {
            let exponent = values.binary_search(&&partition.map_value(start));
            let threshold = column.find_threshold(start);
            exponents.extend(threshold.map(|key| (key, exponent.unwrap_or(values.len()))));
        }
        return exponents;
    }
    for (exponent, value) in values.iter().enumerate() {
        let ends = column.find_preimage(partition, value).0;
        exponents.extend(ends.into_iter().zip([exponent, values.len()]));
    }
    exponents
}

/// Returns the formula of `scan`, and its sum over all rows if `cells` are true.
fn build_formula(
    scan: &RowScan,
    cells: &Cells,
    columns: &Columns,
    transcript: &mut Argument,
) -> Result<(Formula, Scalar)> {
    let mut cell_terms = Vec::from_iter(cells.values().map(|cell| Scalar::from(cell.count)));
    let (mut constants, mut slot_weights) = (Vec::new(), Vec::new());
    for (index, &attribute) in scan.measures.iter().enumerate() {
        let (u, v) = (transcript.draw_challenge()?, transcript.draw_challenge()?);
        // Piece 0 is NULL. The pieces of the first measure also hold the leaf's term 1.
        let (column, one) = (&columns[&attribute], Scalar::from(u8::from(index == 0)));
        let mut piece_constants = vec![one + u; column.piece_starts.len()];
        piece_constants[0] = one;
        constants.push((attribute, piece_constants));
        slot_weights.push((column.get_table_slot(), v));
        for (term, cell) in cell_terms.iter_mut().zip(cells.values()) {
            let ((count, sum), (min, _)) = (cell.measures[index], column.value_type.get_range());
            let key_sum = u128::try_from(sum + i128::from(count) * i128::from(1 - min))?;
            *term += u * Scalar::from(count) + v * Scalar::from(key_sum);
        }
    }
    let has_measure = !constants.is_empty();
    let mut factors = Vec::from_iter(has_measure.then_some(Formula::Leaf(constants, slot_weights)));

    let mut conjuncts = match &scan.filter {
        Filter::And(operands) => operands.iter().collect(),
        filter => vec![filter],
    };
    for (index, (attribute, partition)) in scan.groups.iter().enumerate() {
        let (column, values) = (&columns[attribute], list_claimed_values(cells, index));
        let base = transcript.draw_challenge()?;
        let powers = Vec::from_iter(iterate_powers(base).take(values.len() + 1));
        for (term, key) in cell_terms.iter_mut().zip(cells.keys()) {
            *term *= powers[values.partition_point(|&value| *value < key[index])];
        }
        let (exponents, mut exponent) = (list_exponents(column, partition, &values), 0);
        let mut constants = Vec::new();
        for start in &column.piece_starts {
            exponent = *exponents.get(start).unwrap_or(&exponent);
            constants.push(powers[exponent]);
        }
        conjuncts.retain(|conjunct| match conjunct {
            Filter::In(other, boundaries) if other == attribute => {
                let pairs = constants.iter_mut().zip(column.list_indicators(boundaries, false));
                pairs.for_each(|(constant, indicator)| *constant *= indicator);
                false
            }
            _ => true,
        });
        factors.push(Formula::Leaf(vec![(*attribute, constants)], Vec::new()));
    }
    factors.extend(conjuncts.iter().map(|filter| Formula::from_filter(filter, false, columns)));
    Ok((Formula::from_factors(factors, false), cell_terms.iter().sum()))
}

fn halve_part<'a>(part: &'a [Chunk], columns: &Columns) -> Vec<&'a [Chunk]> {
    let is_too_large = |column: &Column| {
        lookup::list_intersections(column, part).1.len() > column.piece_starts.len() + (1 << 18)
    };
    if !columns.values().any(is_too_large) {
        return vec![part];
    }
    let (left, right) = part.split_at(part.len() / 2);
    [halve_part(left, columns), halve_part(right, columns)].concat()
}
