//! Removes rows from columns.

/// Removes the `items` at whose index `is_removed` is true.
pub(crate) fn remove_items<T>(items: &mut Vec<T>, is_removed: &[bool]) {
    let mut is_removed = is_removed.iter();
    items.retain(|_| is_removed.next() != Some(&true));
}
