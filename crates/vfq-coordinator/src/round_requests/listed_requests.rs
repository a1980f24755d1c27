//! Finds the open round that lists a request.

use std::collections::HashMap;
use std::sync::Arc;

use vfq_core::hash::Hash;

use crate::driver::OpenRound;

/// The first open round of each request, by its digest.
#[derive(Default)]
pub struct ListedRequests(HashMap<Hash, Arc<OpenRound>>);

impl ListedRequests {
    pub fn add_round(&mut self, round: &Arc<OpenRound>) {
        for digest in list_digests(round) {
            self.0.entry(digest).or_insert_with(|| round.clone());
        }
    }

    pub fn remove_round(&mut self, round: &OpenRound) {
        list_digests(round).for_each(|digest| drop(self.0.remove(&digest)));
    }

    pub fn find_round(&self, digest: &Hash) -> Option<Arc<OpenRound>> {
        self.0.get(digest).cloned()
    }
}

fn list_digests(round: &OpenRound) -> impl Iterator<Item = Hash> {
    let askers = round.content.lanes.iter().flatten().flat_map(|scan| &scan.askers);
    askers.map(|asker| asker.request)
}
