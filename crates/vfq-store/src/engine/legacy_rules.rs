//! The rules by which releases of format 4 stored loads. A recovery must repeat those loads exactly.
//!
//! An opt-out then held against no later load or undo, and the last load won every tie of versions.
//! A key kept its fraction of zeros, and an append stored the files of earlier loads again.
//! A patient list stored no entries, so it holds only for the patients whose rows it has retracted.

use super::StoreHost;
use super::history::History;

/// Returns whether the next load repeats one that was stored by those rules.
pub fn has_legacy_rules(host: &impl StoreHost, history: &History) -> bool {
    history.stored.get_position().count_changes() < host.get_legacy_change_count()
}

/// Returns whether a recovery lacks one of the last lists of those rules, which retracted no row.
pub fn is_empty_list_missing(host: &impl StoreHost, history: &History) -> bool {
    let change_index = history.stored.get_position().count_changes();
    change_index == host.get_legacy_change_count()
        && history.stored.count_empty_lists(change_index) < host.get_empty_list_count()
        && host.access_store(|store| store.is_recovering())
}

/// Returns whether the next load `has_opt_outs`, and those rules disregard them. Its input may not be
/// the original one, so only a logged root can publish it then.
pub fn disregard_opt_outs(host: &impl StoreHost, history: &History, has_opt_outs: bool) -> bool {
    let is_disregarded = has_opt_outs && has_legacy_rules(host, history);
    if is_disregarded {
        host.access_store(|store| store.require_verification());
    }
    is_disregarded
}
