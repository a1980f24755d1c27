//! Segments: immutable, self-contained indexes of consecutive rows.

mod build;
pub mod cube;
pub mod dictionary;
mod packed;
pub mod projection;
pub mod staging;

use std::ops::Range;
use std::sync::Arc;

use vfq_core::base_schema::{BASE_ATTRIBUTE_COUNT, DIAGNOSIS_CODE, DRUG_CODE, SERVICE_DATE};
use vfq_core::ids::AttributeId;
use vfq_core::rows::{Column, NULL_INTEGER, RowBatch};
use vfq_core::value::Value;

use self::cube::Cube;
use self::dictionary::Dictionary;
use self::projection::Projection;
use crate::simd::{PADDING, Simd};

/// The index of the column of `service_date`.
pub const DATE_COLUMN: usize = SERVICE_DATE.0 as usize;
/// The attributes that lead a projection.
pub const CODE_ATTRIBUTES: [AttributeId; 2] = [DIAGNOSIS_CODE, DRUG_CODE];
/// The number of rows in a batch of [`Segment::read_rows`].
const READ_BATCH_ROWS: usize = 8_192;

/// The index of some rows. It does not keep their order.
pub struct Segment {
    pub row_count: usize,
    /// Every base attribute and some others, in ascending order.
    pub columns: Vec<SegmentColumn>,
    /// One for each of [`CODE_ATTRIBUTES`]. Both have every column, and at least one has every row.
    pub code_projections: [Projection; 2],
    /// Has every row, but neither codes nor amounts. A segment with few rows a day has none.
    pub date_projection: Option<Projection>,
    /// The first date rank of each period, and the end. A period is usually a calendar month.
    pub period_starts: Box<[u32]>,
    /// Requires `date_projection`.
    pub cube: Option<Cube>,
}

/// The values of one attribute in a segment.
pub struct SegmentColumn {
    pub attribute: AttributeId,
    pub dictionary: Dictionary,
    /// Every rank of the dictionary, but that of NULL only if a row has it.
    pub ranks: Range<u32>,
}

impl Segment {
    /// Returns the index of the column of `attribute`. Without one, it is NULL in every row.
    #[inline]
    pub fn find_column(&self, attribute: AttributeId) -> Option<usize> {
        if attribute.index() < BASE_ATTRIBUTE_COUNT {
            return Some(attribute.index());
        }
        self.columns.binary_search_by_key(&attribute, |column| column.attribute).ok()
    }

    /// Passes every row to `visit`, in an arbitrary order.
    pub fn read_rows(&self, visit: &mut dyn FnMut(&RowBatch)) {
        let mut projections = self.code_projections.iter();
        let projection = projections.find(|projection| projection.omitted_nulls.is_none());
        let projection = projection.expect("one projection has every row");
        let list_texts = |SegmentColumn { dictionary, ranks, .. }: &SegmentColumn| {
            let is_text = matches!(dictionary.get_value(ranks.end - 1), Value::Text(_));
            is_text.then(|| Arc::from_iter((0..ranks.end).map(|rank| dictionary.get_value(rank))))
        };
        let texts = Vec::from_iter(self.columns.iter().map(list_texts));
        for start in (0..self.row_count).step_by(READ_BATCH_ROWS) {
            let row_count = READ_BATCH_ROWS.min(self.row_count - start);
            let columns = self.columns.iter().enumerate().map(|(index, column)| {
                let mut ranks = vec![0; row_count + PADDING];
                let span = start..start + row_count.next_multiple_of(8);
                projection.read_words(Simd::default(), index, &[span], &mut ranks);
                ranks.truncate(row_count);
                let get_integer = |rank| column.dictionary.get_value(rank).as_integer();
                let values = match texts[index].clone() {
                    Some(dictionary) => Column::Texts { dictionary, indexes: ranks },
                    None => Column::Integers(Vec::from_iter(
                        ranks.into_iter().map(|rank| get_integer(rank).unwrap_or(NULL_INTEGER)),
                    )),
                };
                (column.attribute, values)
            });
            visit(&RowBatch { row_count, columns: columns.collect() });
        }
    }

    pub fn size_bytes(&self) -> usize {
        let projections = self.code_projections.iter().chain(&self.date_projection);
        let sizes = (projections.map(Projection::size_bytes))
            .chain(self.columns.iter().map(|column| column.dictionary.size_bytes()))
            .chain(self.cube.iter().map(|cube| size_of_val(&*cube.counts)))
            .chain([size_of_val(&*self.columns), size_of_val(&*self.period_starts)]);
        size_of::<Self>() + sizes.sum::<usize>()
    }
}
