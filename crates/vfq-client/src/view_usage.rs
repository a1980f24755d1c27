//! What a session remembers about on-demand views.
//!
//! Losing an update costs one more cross-check or declaration, so the file needs no lock.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::state::{Catalog, REQUEST_LIFETIME_MS};
use vfq_core::view::ViewDefinition;
use vfq_files::FileFormat;

const USAGE_FORMAT: FileFormat = FileFormat { magic: b"vfq-view-usage\n", version: 1 };

/// The view of a query shape is learned once this many of a session's queries would have used it,
const RECURRENCE_COUNT: u32 = 3;
/// within this time from the first of them.
const RECURRENCE_WINDOW_MS: u64 = 10 * 60_000;

pub(crate) struct ViewUsage {
    path: Option<PathBuf>,
    content: Mutex<Content>,
}

#[derive(Default, Serialize, Deserialize)]
struct Content {
    /// Whether the session's latest cross-check of a view passed, by the view's digest.
    cross_checks: BTreeMap<Hash, bool>,
    /// The registry clock at each recent background declaration, by the definition's hash.
    learned_at_ms: BTreeMap<Hash, u64>,
    /// The registry clock at the first query that would have used a view, and the number of them.
    occurrences: BTreeMap<Hash, (u64, u32)>,
}

impl ViewUsage {
    pub fn open(session_path: Option<&Path>) -> Self {
        let path = session_path.map(|path| path.with_added_extension("views"));
        let content = path.as_ref().and_then(|path| USAGE_FORMAT.read(path).ok());
        Self { path, content: Mutex::new(content.unwrap_or_default()) }
    }

    /// Counts a query that `definition` would have served better, and returns whether they recur.
    pub fn record_occurrence(&self, definition: &ViewDefinition, catalog: &Catalog) -> bool {
        let (clock_ms, mut content) = (catalog.clock_ms(), self.content.lock());
        let recent = &mut content.occurrences;
        recent.retain(|_, (first_ms, _)| clock_ms.abs_diff(*first_ms) < RECURRENCE_WINDOW_MS);
        let (_, count) = recent.entry(hash_definition(definition)).or_insert((clock_ms, 0));
        *count += 1;
        let is_recurring = *count >= RECURRENCE_COUNT;
        self.store_content(&content);
        is_recurring
    }

    /// Returns whether to declare `definition` in the background. Such declarations use at most
    /// half of the quota, which leaves the rest to queries that cannot run without a view.
    pub fn admit_learning(&self, definition: &ViewDefinition, catalog: &Catalog) -> bool {
        let digest = hash_definition(definition);
        let mut content = self.content.lock();
        let recent = &mut content.learned_at_ms;
        recent.retain(|_, time_ms| catalog.clock_ms().abs_diff(*time_ms) < REQUEST_LIFETIME_MS);
        let limit = catalog.limits().new_views_per_minute as usize / 2;
        if recent.len() >= limit || recent.contains_key(&digest) {
            return false;
        }
        recent.insert(digest, catalog.clock_ms());
        self.store_content(&content);
        true
    }

    fn store_content(&self, content: &Content) {
        if let Some(Err(error)) = self.path.as_ref().map(|path| USAGE_FORMAT.write(path, content)) {
            tracing::warn!("cannot record the use of views: {error}");
        }
    }
}

fn hash_definition(definition: &ViewDefinition) -> Hash {
    hash_value("vfq/learned-view/v1", definition)
}

#[cfg(test)]
mod tests {
    use vfq_core::testing::TestRegistry;
    use vfq_files::fixtures::get_fixture_path;

    use super::*;

    #[test]
    fn view_usage_fixture_holds_checks_and_declarations() {
        let (registry, session_path) = (TestRegistry::new(0), get_fixture_path("analyst.session"));
        let catalog = registry.state().catalog();
        let record = &catalog.views()[0];
        let definition = &record.view.definition;
        let usage = ViewUsage { path: None, ..ViewUsage::open(Some(&session_path)) };
        assert!(!usage.admit_learning(definition, catalog));
        assert!(usage.record_occurrence(definition, catalog));
    }
}
