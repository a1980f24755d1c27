//! Puts aggregated cells in the order of their keys.
//!
//! Each key is replaced by its rank within its dimension. The ranks of a cell nearly always fit one
//! word, so the sort compares integers and reads nothing else.

use vfq_core::interner::BitField;
use vfq_core::tree_format::KeySpace;

use super::cell_table::CellTable;
use super::key_dictionary::KeyDictionary;
use crate::cells::Cells;

pub(super) fn sort_cells(
    space: &KeySpace,
    dictionaries: &[KeyDictionary],
    table: &CellTable,
) -> Cells {
    let (key_ids, offsets) = table.list_cells();
    let ids_by_rank: Vec<_> = dictionaries.iter().map(KeyDictionary::sort_ids).collect();
    let (rank_fields, width) = BitField::allocate(ids_by_rank.iter().map(|ids| ids.len() as u64));
    let mut tuples = vec![0; offsets.len() * width];
    for (dimension, field) in rank_fields.iter().enumerate() {
        let mut ranks = vec![0; ids_by_rank[dimension].len()];
        ids_by_rank[dimension].iter().zip(0..).for_each(|(&id, rank)| ranks[id as usize] = rank);
        for (tuple, &id) in tuples.chunks_exact_mut(width).zip(&key_ids[dimension]) {
            field.set(tuple, ranks[id as usize]);
        }
    }

    let get_tuple = |cell: u32| &tuples[cell as usize * width..][..width];
    let mut order: Vec<(u64, u32)> = tuples.iter().copied().step_by(width).zip(0..).collect();
    match width {
        1 => order.sort_unstable_by_key(|&(first_word, _)| first_word),
        _ => order.sort_unstable_by_key(|&(_, cell)| get_tuple(cell)),
    }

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
    // Short loops of independent reads let the processor overlap their cache misses.
    let offsets: Vec<_> = order.iter().map(|&(_, cell)| offsets[cell as usize]).collect();
    let mut fields = vec![0; order.len() * space.field_count()];
    for (fields, offset) in fields.chunks_exact_mut(space.field_count()).zip(offsets) {
        fields.copy_from_slice(table.get_fields(offset));
    }
    Cells::new(space, keys, fields)
}
