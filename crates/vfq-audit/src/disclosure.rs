//! Infers from an owner's answers what its disclosure limits allow. The log does not hold them.

use std::array::from_fn;

use vfq_catalog::disclosure::{SINGLE_AGE, SINGLE_DAY, narrows_to};
use vfq_core::row_scan::RowScan;
use vfq_core::schema::Attribute;

/// Returns whether all disclosure limits that allow the `answered` scans allow `scan` too.
pub(super) fn is_scan_allowed(scan: &RowScan, answered: &[RowScan], schema: &[Attribute]) -> bool {
    let limits = answered.iter().map(|scan| measure_disclosure(scan, schema));
    let limits = limits.fold([0; 4], |left, right| from_fn(|index| left[index].max(right[index])));
    measure_disclosure(scan, schema).into_iter().zip(limits).all(|(value, limit)| value <= limit)
}

/// Returns the least value of each field of an owner's `DisclosurePolicy` that allows `scan`.
fn measure_disclosure(scan: &RowScan, schema: &[Attribute]) -> [usize; 4] {
    let mut attributes = scan.filter.columns();
    attributes.extend(scan.groups.iter().map(|group| group.attribute));
    let [single_day, single_age] =
        [SINGLE_DAY, SINGLE_AGE].map(|flag| usize::from(narrows_to(scan, schema, flag)));
    [scan.groups.len(), attributes.len(), single_day, single_age]
}
