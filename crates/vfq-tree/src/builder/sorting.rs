//! Puts aggregated cells in the order of their keys.
//!
//! Each key is replaced by its rank within its dimension. The ranks of a cell nearly always fit one
//! word, so the sort compares integers and reads nothing else.

use vfq_core::interner::BitField;
use vfq_core::tree_format::KeySpace;

use super::cell_table::CellTable;
use super::key_dictionary::KeyDictionary;
use crate::cells::Cells;

/// Each step frees its input, since this is the peak of a build's memory.
pub(super) fn sort_cells(
    space: &KeySpace,
    dictionaries: &[KeyDictionary],
    table: CellTable,
) -> Cells {
    let (key_ids, offsets) = table.list_cells();
    let unsorted_fields = table.into_fields();
    let ids_by_rank: Vec<_> = dictionaries.iter().map(KeyDictionary::sort_ids).collect();
    let (rank_fields, width) = BitField::allocate(ids_by_rank.iter().map(|ids| ids.len() as u64));
    let mut tuples = vec![0; offsets.len() * width];
    for (dimension, (field, ids)) in rank_fields.iter().zip(key_ids).enumerate() {
        let mut ranks = vec![0; ids_by_rank[dimension].len()];
        ids_by_rank[dimension].iter().zip(0..).for_each(|(&id, rank)| ranks[id as usize] = rank);
        for (tuple, &id) in tuples.chunks_exact_mut(width).zip(&ids) {
            field.set(tuple, ranks[id as usize]);
        }
    }

    let get_tuple = |cell: u32| &tuples[cell as usize * width..][..width];
    let mut order: Vec<(u64, u32)> = tuples.iter().copied().step_by(width).zip(0..).collect();
    match width {
        1 => order.sort_unstable_by_key(|&(first_word, _)| first_word),
        _ => order.sort_unstable_by_key(|&(_, cell)| get_tuple(cell)),
    }
    let fields = gather_fields(unsorted_fields, space.field_count(), offsets, &order);

    let mut keys = vec![0; order.len() * space.axes().len()];
    for (dimension, field) in rank_fields.iter().enumerate() {
        for (word_index, axis) in space.find_axes(dimension).enumerate() {
            let get_word = |&id: &u32| dictionaries[dimension].get_key(id)[word_index];
            let words_by_rank: Vec<_> = ids_by_rank[dimension].iter().map(get_word).collect();
            for (key, &(first_word, cell)) in keys.chunks_exact_mut(space.axes().len()).zip(&order)
            {
                let rank = if width == 1 {
                    field.extract_value(first_word)
                } else {
                    field.get(get_tuple(cell))
                };
                key[axis] = words_by_rank[rank as usize];
            }
        }
    }
    Cells::new(space, keys, fields)
}

/// Copies each cell's fields in `order`. Short loops of independent reads overlap their cache misses.
fn gather_fields(
    source: Vec<i64>,
    field_count: usize,
    offsets: Vec<usize>,
    order: &[(u64, u32)],
) -> Vec<i64> {
    let offsets: Vec<_> = order.iter().map(|&(_, cell)| offsets[cell as usize]).collect();
    let mut fields = Vec::with_capacity(offsets.len() * field_count);
    for offset in offsets {
        fields.extend_from_slice(&source[offset..][..field_count]);
    }
    fields
}
