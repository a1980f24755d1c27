//! The encoding of a [`ChallengeTask`]. Logs hold the digests of tasks without counters, so those
//! keep their bytes. In any other, a 0 precedes the version, and the counters follow it.

use std::fmt;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use vfq_core::format_version::read_field;
use vfq_row_proof::RootContext;

use super::ChallengeTask;

impl Serialize for ChallengeTask {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let RootContext { network, owner, version, row_count, commitment } = self.context;
        let tail = (row_count, commitment, &self.commitment, &self.scan);
        let extension = (version, self.counters, &self.retraction_segment_row_counts);
        if version > 0 && extension == (version, Default::default(), &Default::default()) {
            ((self.salt, network, owner, version), tail).serialize(serializer)
        } else {
            ((self.salt, network, owner, 0u64), extension, tail).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for ChallengeTask {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, TaskVisitor)
    }
}

struct TaskVisitor;

impl<'de> Visitor<'de> for TaskVisitor {
    type Value = ChallengeTask;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a challenge task")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<ChallengeTask, A::Error> {
        let (salt, network, owner, version) = read_field(&mut fields)?;
        let (version, counters, retraction_segment_row_counts) = match version {
            0u64 => read_field(&mut fields)?,
            _ => (version, Default::default(), Default::default()),
        };
        let (row_count, hash, commitment, scan) = read_field(&mut fields)?;
        let context = RootContext { network, owner, version, row_count, commitment: hash };
        Ok(ChallengeTask {
            salt,
            context,
            commitment,
            counters,
            retraction_segment_row_counts,
            scan,
        })
    }
}
