//! What the registry records about each owner and member.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Challenges, RetractionLimits, RootId, RootSummary};
use crate::base_schema::BASE_ATTRIBUTE_COUNT;
use crate::entry::{MemberEnrollment, OwnerEnrollment};
use crate::format_version::Flagged;
use crate::hash::{Hash, hash_value};
use crate::ids::{AttributeId, MemberId, NetworkId, OwnerId, ViewId};
use crate::keys::{PublicKey, Signable, Signed};
use crate::merkle::{Blake3Hasher, TreeHasher};
use crate::root::{OwnerRoot, RowCommitment, RowCounters};
use crate::view::View;

/// The holder of a key that is currently valid.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Principal {
    /// The steward.
    Steward,
    /// The registry node with this index in the key set.
    RegistryNode(u8),
    /// An analyst.
    Analyst(MemberId),
    /// A coordinator.
    Coordinator(MemberId),
    /// An owner, which may be suspended.
    Owner(OwnerId),
    /// A certifier.
    Certifier(MemberId),
}

/// An analyst or a coordinator.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberRecord {
    /// The latest enrollment.
    pub enrollment: Signed<MemberEnrollment>,
    /// The log index of `enrollment`.
    pub enrollment_index: u64,
}

/// An owner. The log indexes let the registry answer a retried write with its original entry.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OwnerRecord {
    /// The latest enrollment.
    pub enrollment: Signed<OwnerEnrollment>,
    /// The log index of `enrollment`.
    pub enrollment_index: u64,
    /// The latest root, unless the state omits it. Answers use only [`Self::active_summary`].
    pub root: Option<Signed<OwnerRoot>>,
    /// Replaces `root` in an analyst's state. It is not part of the record's encoding.
    pub omitted_root: Option<RootSummary>,
    /// The log index of `root`.
    pub root_index: u64,
    /// The enrollment under which `root` was admitted, if it has since been replaced.
    pub root_enrollment: Option<Box<Signed<OwnerEnrollment>>>,
    /// The attributes beyond the base schema, in order of announcement.
    pub attributes: Vec<AnnouncedAttribute>,
    /// The number of times that the steward has reset the owner.
    pub reset_count: u32,
    /// Whether `root` still counts.
    pub root_state: RootState,
    /// Every fraud proof against the owner, oldest first. A reset does not erase them.
    pub suspensions: Vec<Suspension>,
    /// The open and the recent challenges.
    pub challenges: Challenges,
    /// The views that the owner has withdrawn in answer to challenges since its last reset.
    pub withdrawn_views: Vec<ViewId>,
    /// How much the owner may retract.
    pub retraction_limits: RetractionLimits,
    /// The keys that enrollments have replaced since format version 4, oldest first.
    pub previous_keys: Vec<PublicKey>,
    /// The `reset_count` under which `root` was admitted, if it has format version 4 and a reset
    /// has discarded it.
    pub discarded_root_reset_count: Option<u32>,
    /// Whether the state's row commits to the root's summary instead of its signature, as it does
    /// from format version 4 on.
    pub commits_to_summary: bool,
    /// Whether the owner has missed the deadline of a period, and not certified it since.
    pub is_certificate_overdue: bool,
}

/// Whether the latest root of an owner still counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RootState {
    /// Answers can use the root, if there is one.
    Usable,
    /// The steward has reset the owner since the root.
    Reset,
    /// The root lacks the row commitment that the network's format version requires.
    LacksRowCommitment,
    /// A disaster has cost the log a root, and the owner has yet to publish one with its rows.
    Incomplete {
        /// Whether the steward has also reset the owner since the root.
        is_reset: bool,
        /// The `row_count` of the lost root.
        row_count: u64,
        /// The `row_log_root` of the lost root.
        row_log_root: Hash,
    },
    /// No root since a reset has every announced attribute. Until one does, the owner's roots repeat
    /// its past states, which fix each attribute's first row and can hold rows that it has deleted.
    /// From format version 5 on, the state also lasts while the root [`OwnerRoot::is_reloading`].
    Restoring {
        /// Whether the steward has reset the owner again since the root.
        is_reset: bool,
        /// The `row_count` of the last root before those.
        row_count: u64,
    },
}

/// An attribute that an owner has announced.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnnouncedAttribute {
    /// The attribute.
    pub attribute: AttributeId,
    /// The appended rows of the last root without the attribute. Those rows predate it.
    pub first_row_index: u64,
    /// The log index of the announcement.
    pub entry_index: u64,
}

/// An admitted fraud proof.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspension {
    /// The log index of the fraud proof.
    pub entry_index: u64,
    /// The owner's `reset_count` at that time. The proof discredits the roots with this count.
    pub reset_count: u32,
}

/// Whether answers can include an owner. Only `Active` owners contribute.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OwnerStatus {
    /// The owner has a usable root.
    Active,
    /// The owner has published no root since its enrollment or its last reset, or none with the
    /// rows of a lost root.
    NoRoot,
    /// Before format version 4: the owner has ignored a challenge.
    ChallengeOverdue,
    /// A fraud proof discredits the owner's roots.
    Suspended,
    /// The steward has revoked the enrollment.
    Revoked,
    /// The owner has not committed to its rows since the network's upgrade.
    NoRowCommitment,
    /// The owner has not certified a period by its deadline.
    CertificateOverdue,
}

/// What an owner's next root must continue from.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NextRoot {
    /// The required `version`.
    pub version: u64,
    /// The required `previous_root`.
    pub previous_root: Hash,
    /// The size of the row log to extend.
    pub base_row_count: u64,
    /// The root of the row log to extend.
    pub base_row_log_root: Hash,
    /// The row commitment to extend.
    pub base_row_commitment: Option<RowCommitment>,
    /// The counters to continue from.
    pub base_counters: RowCounters,
}

impl RootState {
    /// Returns whether the steward has reset the owner since the root.
    pub fn is_reset(self) -> bool {
        matches!(
            self,
            Self::Reset
                | Self::Incomplete { is_reset: true, .. }
                | Self::Restoring { is_reset: true, .. }
        )
    }
}

impl NextRoot {
    /// Returns what the successor of `root` must continue from.
    pub fn follow_root(root: &OwnerRoot, network: NetworkId) -> Self {
        Self {
            version: root.version + 1,
            previous_root: root.compute_digest(network),
            base_row_count: root.count_appended_rows(),
            base_counters: root.counters,
            base_row_log_root: root.row_log_root,
            base_row_commitment: root.row_commitment.clone(),
        }
    }

    /// Returns the required `base` of the root's row transition.
    pub fn get_transition_base(&self) -> Option<(Hash, u64)> {
        let live_row_count = self.base_row_count - self.base_counters.retracted_count;
        self.base_row_commitment.as_ref().map(|commitment| (commitment.hash, live_row_count))
    }
}

impl OwnerRecord {
    /// Returns the record of an owner that has only been enrolled.
    pub fn new(enrollment: Signed<OwnerEnrollment>, enrollment_index: u64) -> Self {
        Self {
            enrollment,
            enrollment_index,
            root: None,
            omitted_root: None,
            root_index: 0,
            root_enrollment: None,
            attributes: Vec::new(),
            reset_count: 0,
            root_state: RootState::Usable,
            suspensions: Vec::new(),
            challenges: Challenges::None,
            withdrawn_views: Vec::new(),
            retraction_limits: RetractionLimits::default(),
            previous_keys: Vec::new(),
            discarded_root_reset_count: None,
            commits_to_summary: false,
            is_certificate_overdue: false,
        }
    }

    /// Returns the owner's identifier.
    pub fn id(&self) -> OwnerId {
        self.enrollment.body.owner
    }

    /// Returns whether answers can include the owner.
    pub fn get_status(&self) -> OwnerStatus {
        self.select_status(self.is_certificate_overdue)
    }

    /// Returns whether answers at a pin of this record can include the owner. An outage can make
    /// an owner overdue, and must not change a pin's numbers.
    pub fn get_pinned_status(&self) -> OwnerStatus {
        self.select_status(false)
    }

    fn select_status(&self, is_certificate_overdue: bool) -> OwnerStatus {
        if self.enrollment.body.is_revoked {
            OwnerStatus::Revoked
        } else if self.find_suspension(self.reset_count).is_some() {
            OwnerStatus::Suspended
        } else if self.challenges.is_overdue() {
            OwnerStatus::ChallengeOverdue
        } else if is_certificate_overdue {
            OwnerStatus::CertificateOverdue
        } else if self.current_summary().is_none()
            || matches!(self.root_state, RootState::Incomplete { .. } | RootState::Restoring { .. })
        {
            OwnerStatus::NoRoot
        } else if self.root_state == RootState::LacksRowCommitment {
            OwnerStatus::NoRowCommitment
        } else {
            OwnerStatus::Active
        }
    }

    /// Returns the summary of the latest root, even if a reset has discarded it.
    pub fn latest_summary(&self) -> Option<RootSummary> {
        self.root.as_ref().map(|root| RootSummary::from(&root.body)).or(self.omitted_root)
    }

    /// Returns the summary of the latest root, unless a reset has discarded it.
    pub fn current_summary(&self) -> Option<RootSummary> {
        self.latest_summary().filter(|_| !self.root_state.is_reset())
    }

    /// Returns the summary of the root that answers use, if the owner is [`OwnerStatus::Active`].
    pub fn active_summary(&self) -> Option<RootSummary> {
        self.current_summary().filter(|_| self.get_status() == OwnerStatus::Active)
    }

    /// Names the latest root. Its version is 0 if there is none.
    pub fn get_root_id(&self) -> RootId {
        let version = self.latest_summary().map_or(0, |summary| summary.version);
        RootId { owner: self.id(), version, log_index: self.root_index }
    }

    /// Returns the enrollment whose key signed the latest root.
    pub fn get_root_enrollment(&self) -> &Signed<OwnerEnrollment> {
        self.root_enrollment.as_deref().unwrap_or(&self.enrollment)
    }

    /// Returns the latest root, unless a reset has discarded it. The state must not omit it.
    pub fn current_root(&self) -> Option<&OwnerRoot> {
        debug_assert!(self.omitted_root.is_none(), "the state omits roots: use current_summary");
        self.root.as_ref().filter(|_| !self.root_state.is_reset()).map(|root| &root.body)
    }

    /// Returns the root that answers use, if the owner is [`OwnerStatus::Active`].
    pub fn active_root(&self) -> Option<&OwnerRoot> {
        self.select_active_root(false)
    }

    /// Like [`Self::active_root`], with [`Self::get_pinned_status`] if `is_pinned`.
    pub fn select_active_root(&self, is_pinned: bool) -> Option<&OwnerRoot> {
        let status = if is_pinned { self.get_pinned_status() } else { self.get_status() };
        self.current_root().filter(|_| status == OwnerStatus::Active)
    }

    /// Returns the `row_count` of the current root, or 0.
    pub fn row_count(&self) -> u64 {
        self.current_summary().map_or(0, |summary| summary.row_count)
    }

    /// Returns the size of the current root's row log, or 0.
    pub fn count_appended_rows(&self) -> u64 {
        self.current_summary().map_or(0, |summary| summary.count_appended_rows())
    }

    /// Returns the `row_count` of a lost root that has more rows, or else
    /// [`Self::count_appended_rows`].
    pub fn get_confirmed_row_count(&self) -> u64 {
        match self.root_state {
            RootState::Incomplete { row_count, .. } => row_count.max(self.count_appended_rows()),
            _ => self.count_appended_rows(),
        }
    }

    /// Returns the root of the row log with [`Self::get_confirmed_row_count`] rows, or
    /// [`Hash::ZERO`] if the owner has had no root since its enrollment or reset.
    pub fn get_confirmed_row_log_root(&self) -> Hash {
        match (self.root_state, self.current_root()) {
            (RootState::Incomplete { row_count, row_log_root, .. }, _)
                if row_count >= self.count_appended_rows() =>
            {
                row_log_root
            }
            (_, root) => root.map_or(Hash::ZERO, |root| root.row_log_root),
        }
    }

    /// Like [`Self::find_first_row`], but also for an attribute that a lost root may hold.
    pub fn find_confirmed_first_row(&self, attribute: AttributeId) -> Option<u64> {
        self.find_first_row(attribute).or_else(|| {
            let announced = self.attributes.iter().find(|held| held.attribute == attribute)?;
            matches!(self.root_state, RootState::Incomplete { .. })
                .then_some(announced.first_row_index)
        })
    }

    /// Returns whether the current root holds `attribute`.
    pub fn has_attribute(&self, attribute: AttributeId) -> bool {
        self.find_first_row(attribute).is_some()
    }

    /// Returns an upper bound on the live rows that predate `attribute`, or `None` if the current
    /// root lacks it.
    pub fn count_predating_rows(&self, attribute: AttributeId) -> Option<u64> {
        Some(self.find_first_row(attribute)?.min(self.row_count()))
    }

    /// Returns the index of the first appended row that can have a value in `attribute`, or `None`
    /// if the current root lacks it.
    pub fn find_first_row(&self, attribute: AttributeId) -> Option<u64> {
        if attribute.index() < BASE_ATTRIBUTE_COUNT {
            return Some(0);
        }
        let mut committed =
            self.attributes.iter().take(self.current_summary()?.attribute_count as usize);
        committed
            .find(|announced| announced.attribute == attribute)
            .map(|announced| announced.first_row_index)
    }

    /// Returns whether the current root has processed the view `id`, and the owner has not
    /// withdrawn it.
    pub fn has_processed_view(&self, id: ViewId) -> bool {
        self.current_root().is_some_and(|root| id.0 < root.view_count())
            && !self.withdrawn_views.contains(&id)
    }

    /// Returns whether the owner has processed `view` and holds all of its attributes.
    pub fn has_view(&self, view: &View) -> bool {
        let definition = &view.definition;
        let mut has_view = self.has_processed_view(view.id)
            && definition
                .dimensions
                .iter()
                .all(|dimension| self.has_attribute(dimension.attribute))
            && definition.measures.iter().all(|&measure| self.has_attribute(measure));
        definition.filter.visit_sets(&mut |attribute, _| has_view &= self.has_attribute(attribute));
        has_view
    }

    /// Returns the fraud proof that discredits the roots published after `reset_count` resets.
    pub fn find_suspension(&self, reset_count: u32) -> Option<&Suspension> {
        self.suspensions.iter().find(|suspension| suspension.reset_count == reset_count)
    }

    /// Returns what the next root must continue from. Versions keep rising across a reset.
    pub fn get_next_root(&self, network: NetworkId) -> NextRoot {
        self.build_next_root(self.root.as_ref().map(|root| root.body.compute_digest(network)))
    }

    /// Like [`Self::get_next_root`], for a caller that has the digest of `root`.
    pub fn build_next_root(&self, root_digest: Option<Hash>) -> NextRoot {
        NextRoot {
            version: self.root.as_ref().map_or(1, |root| root.body.version.saturating_add(1)),
            previous_root: root_digest.unwrap_or(Hash::ZERO),
            base_row_count: self.count_appended_rows(),
            base_counters: self.current_root().map(|root| root.counters).unwrap_or_default(),
            base_row_log_root: self
                .current_root()
                .map_or_else(Blake3Hasher::hash_empty, |root| root.row_log_root),
            base_row_commitment: self.current_root().and_then(|root| root.row_commitment.clone()),
        }
    }

    /// Returns the `previous_root` with which the successor of the root with `root_digest` states
    /// that the owner has compared its rows with a lost root. An earlier signature cannot have it.
    pub fn compute_comparison_digest(&self, root_digest: Hash) -> Option<Hash> {
        let RootState::Incomplete { row_count: row_count @ 1.., row_log_root, .. } =
            self.root_state
        else {
            return None;
        };
        Some(hash_value("vfq/lost-root-comparison/v1", &(root_digest, row_count, row_log_root)))
    }

    /// Returns whether the enrollment and the root both belong to `owner`.
    pub(super) fn belongs_to(&self, owner: OwnerId) -> bool {
        self.id() == owner
            && self.root.as_ref().is_none_or(|root| root.body.owner == owner)
            && self.root_enrollment.as_ref().is_none_or(|enrollment| enrollment.body.owner == owner)
    }
}

impl Serialize for OwnerRecord {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let enrollment = (&self.enrollment, self.enrollment_index);
        let root = (&self.root, self.root_index, &self.root_enrollment);
        let extension = (
            self.retraction_limits.clone(),
            self.previous_keys.clone(),
            self.discarded_root_reset_count,
            u8::from(self.commits_to_summary) | u8::from(self.is_certificate_overdue) << 1,
        );
        let resets = Flagged(self.reset_count, extension);
        let audits = (&self.suspensions, &self.challenges, &self.withdrawn_views);
        (enrollment, root, &self.attributes, resets, self.root_state, audits).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for OwnerRecord {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (
            (enrollment, enrollment_index),
            (root, root_index, root_enrollment),
            attributes,
            Flagged(
                reset_count,
                (retraction_limits, previous_keys, discarded_root_reset_count, flags),
            ),
            root_state,
            (suspensions, challenges, withdrawn_views),
        ) = Deserialize::deserialize(deserializer)?;
        let [commits_to_summary, is_certificate_overdue] = match flags {
            0u8..4 => [flags & 1 != 0, flags & 2 != 0],
            _ => return Err(serde::de::Error::custom("an owner's record has an unknown flag")),
        };
        Ok(Self {
            enrollment,
            enrollment_index,
            root,
            omitted_root: None,
            root_index,
            root_enrollment,
            attributes,
            reset_count,
            root_state,
            suspensions,
            challenges,
            withdrawn_views,
            retraction_limits,
            previous_keys,
            discarded_root_reset_count,
            commits_to_summary,
            is_certificate_overdue,
        })
    }
}
