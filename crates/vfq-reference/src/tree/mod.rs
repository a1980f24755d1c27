//! Proofs of aggregate trees: `docs/proof-format.md`, up to "Hashes".

mod records;

use anyhow::{Context, Result, ensure};

use self::records::{Axis, read_gamma};
use crate::encoding::{BitReader, Hash, decode_zigzag, encode, hash_encoded};
use crate::model::*;

const MAX_PROOF_BYTES: usize = 4 << 20;
const MAX_DEPTH: usize = 512;

/// Returns the slot hash that `proof` yields, and its cells. The caller must compare that hash with
/// the view's slot in a root that has `row_count` rows, and check the texts in the cells' keys.
pub fn read_tree_proof(
    proof: &[u8],
    (scan, view): (&ViewScan, &ViewDefinition),
    schema: &[Type],
    row_count: u64,
) -> Result<(Hash, Cells)> {
    ensure!(proof.len() <= MAX_PROOF_BYTES, "the proof exceeds {MAX_PROOF_BYTES} bytes");
    let get_domain =
        |&(id, level): &(usize, _)| Partition::Level(level).map_domain(schema[id].get_domain());
    let domains = Vec::from_iter(view.dimensions.iter().map(get_domain));
    let ranges = Vec::from_iter(view.measures.iter().map(|&id| schema[id].get_range()));
    let (bits, cells) = (BitReader { bytes: proof, position: 0 }, Cells::new());
    let mut reader = ProofReader { bits, scan, view, schema, domains, ranges, cells };
    let slot_hash = reader.read_view_map(row_count, 0)?;
    ensure!(reader.bits.bytes.is_empty(), "the proof has trailing bytes");
    Ok((slot_hash, reader.cells))
}

struct ProofReader<'a> {
    /// Starts at the record or the hash that is being read.
    bits: BitReader<'a>,
    scan: &'a ViewScan,
    view: &'a ViewDefinition,
    schema: &'a [Type],
    domains: Vec<Domain>,
    ranges: Vec<(i64, i64)>,
    cells: Cells,
}

impl<'a> ProofReader<'a> {
    fn read_view_map(&mut self, row_count: u64, depth: usize) -> Result<Hash> {
        ensure!(depth < MAX_DEPTH, "the proof is deeper than {MAX_DEPTH} nodes");
        if !self.bits.read_bit()? {
            return self.read_view(row_count, depth);
        }
        let is_left = u64::from(self.scan.view) < read_gamma(&mut self.bits, 6)?;
        let (record, sibling) = (self.finish_record(), self.read_hash()?);
        let child = self.read_view_map(row_count, depth + 1)?;
        let [left, right] = if is_left { [child, sibling] } else { [sibling, child] };
        Ok(hash_node(&[&[3], &left, &right, record]))
    }

    fn read_view(&mut self, row_count: u64, depth: usize) -> Result<Hash> {
        let mut read_field = || read_gamma(&mut self.bits, 20).map(decode_zigzag);
        let mut totals = Totals { count: row_count, measures: Vec::new() };
        if !matches!(&self.view.filter, Filter::And(operands) if operands.is_empty()) {
            totals.count = read_field()?.try_into()?;
            ensure!(totals.count <= row_count, "the view's count exceeds row_count {row_count}");
        }
        for _ in &self.ranges {
            totals.measures.push((read_field()?.try_into()?, read_field()?));
        }
        totals.check_ranges(&self.ranges)?;
        let record = self.finish_record();

        let mut axes = Vec::new();
        for (dimension, domain) in self.domains.iter().enumerate() {
            let mut add_axis = |text_length, max| {
                axes.push(Axis { dimension, text_length, min: 0, max });
            };
            match *domain {
                Domain::Texts(length) => vec![0xff; length.into()]
                    .chunks(8)
                    .for_each(|word| add_axis(word.len(), pack_word(word))),
                _ => add_axis(0, domain.get_max_number()),
            }
        }
        let tree_hash = self.read_subtree(&axes, &totals, depth + 1)?;
        let view = (self.scan.view, self.view, &self.domains, &self.ranges);
        let view_digest = hash_encoded("vfq/view/v1", &encode(&view));
        Ok(hash_node(&[&[2], &view_digest, &tree_hash, &encode_totals(&totals), record]))
    }

    /// Reads the subtree that has the box `axes` and valid `totals`, and returns its hash.
    fn read_subtree(&mut self, axes: &[Axis], totals: &Totals, depth: usize) -> Result<Hash> {
        if totals.count == 0 {
            return Ok([0; 32]);
        }
        if self.classify_box(axes).is_some() {
            self.add_if_selected(axes, totals);
            return self.read_hash();
        }
        ensure!(depth < MAX_DEPTH, "the proof is deeper than {MAX_DEPTH} nodes");
        if !self.bits.read_bit()? {
            for (key, cell) in records::read_leaf(&mut self.bits, axes, totals, &self.ranges)? {
                self.add_if_selected(&key, &cell);
            }
            return Ok(hash_node(&[&[0], &encode_totals(totals), self.finish_record()]));
        }
        let children = records::read_inner_node(&mut self.bits, axes, totals, &self.ranges)?;
        let (record, mut hashes) = (self.finish_record(), [[0; 32]; 2]);
        let are_opened = children.each_ref().map(|(axes, _)| self.classify_box(axes).is_none());
        for side in if are_opened == [true, false] { [1, 0] } else { [0, 1] } {
            hashes[side] = self.read_subtree(&children[side].0, &children[side].1, depth + 1)?;
        }
        Ok(hash_node(&[&[1], &hashes[0], &hashes[1], &encode_totals(totals), record]))
    }

    /// Returns `false` if the box is outside the scan, `true` if it is inside the scan and in one
    /// group, and `None` if it must be opened.
    fn classify_box(&self, axes: &[Axis]) -> Option<bool> {
        let is_inside = self.scan.filter.evaluate(&|dimension, boundaries| {
            let domain = &self.domains[dimension];
            let keys = boundaries.iter().filter_map(|value| encode_boundary(domain, value));
            let axes = axes.iter().filter(|axis| axis.dimension == dimension);
            let (first, last) = axes.map(|axis| (axis.min, axis.max)).unzip();
            KeySet::new(keys).test_range(&first, &last)
        })?;
        let find_group = |get_key| self.find_group(axes, get_key);
        (!is_inside || find_group(|axis| axis.min) == find_group(|axis| axis.max))
            .then_some(is_inside)
    }

    /// Returns the group of the corner that `get_key` selects.
    fn find_group(&self, axes: &[Axis], get_key: fn(&Axis) -> u64) -> Vec<Value> {
        let find_value = |&(dimension, group_level): &(usize, Level)| {
            let axes = Vec::from_iter(axes.iter().filter(|axis| axis.dimension == dimension));
            let (attribute, level) = self.view.dimensions[dimension];
            let value = if axes[0].text_length > 0 {
                let unpack = |axis| get_key(axis).to_be_bytes()[8 - axis.text_length..].to_vec();
                Value::from_padded(&Vec::from_iter(axes.into_iter().flat_map(unpack)))
            } else {
                // All raw values with this key are in one group, so the least one represents it.
                let key = self.domains[dimension].get_value(get_key(axes[0]));
                let domain = self.schema[attribute].get_domain();
                let number =
                    domain.find_number(|raw| Partition::Level(level).map_value(&raw) >= key);
                domain.get_value(number.expect("the greatest raw value has the greatest key"))
            };
            Partition::Level(group_level).map_value(&value)
        };
        self.scan.groups.iter().map(find_value).collect()
    }

    fn add_if_selected(&mut self, axes: &[Axis], totals: &Totals) {
        if self.classify_box(axes) == Some(true) {
            let group = self.find_group(axes, |axis| axis.min);
            self.cells.entry(group).or_default().add_totals(totals);
        }
    }

    /// Returns the bytes of the record that was just read, with its padding.
    fn finish_record(&mut self) -> &'a [u8] {
        let (record, bytes) = self.bits.bytes.split_at(self.bits.position.div_ceil(8));
        self.bits = BitReader { bytes, position: 0 };
        record
    }

    fn read_hash(&mut self) -> Result<Hash> {
        Ok(self.bits.bytes.split_off(..32).context("the proof is truncated")?.try_into()?)
    }
}

fn encode_boundary(domain: &Domain, boundary: &Value) -> Option<Key> {
    let Domain::Texts(max_length) = *domain else {
        return Some(vec![domain.find_number(|value| value >= *boundary)?]);
    };
    let mut bytes = vec![0; max_length.into()];
    match boundary {
        Value::Null => {}
        Value::Text(text) if text.first().is_some_and(|&byte| byte != 0) => {
            let length = text.iter().take(bytes.len()).take_while(|&&byte| byte != 0).count();
            bytes[..length].copy_from_slice(&text[..length]);
            *bytes.last_mut()? += u8::from(length < text.len());
        }
        _ => bytes[0] = 1,
    }
    Some(bytes.chunks(8).map(pack_word).collect())
}

fn pack_word(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

fn encode_totals(totals: &Totals) -> Vec<u8> {
    let measures = totals.measures.iter().flat_map(|&(count, sum)| [count, sum as u64]);
    [totals.count].into_iter().chain(measures).flat_map(u64::to_le_bytes).collect()
}

fn hash_node(parts: &[&[u8]]) -> Hash {
    let mut input = parts.concat();
    input.resize(input.len().next_multiple_of(64), 0);
    blake3::keyed_hash(b"vfq/aggregate-tree/v1\0\0\0\0\0\0\0\0\0\0\0", &input).into()
}
