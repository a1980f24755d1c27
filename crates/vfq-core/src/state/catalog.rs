//! The part of the registry state that every party holds: settings, attributes, views and
//! coordinators.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::table::{Row, Table};
use super::{DeltaError, Pin};
use crate::assignment::{DEFAULT_COORDINATORS_PER_OWNER, MIN_COORDINATORS_PER_OWNER};
use crate::checkpoint::{RegistryKeySet, Rotation, compute_network_id};
use crate::entry::{Limits, MemberEnrollment};
use crate::format_version::{Extended, Extensible, Flagged, FormatVersion, Versioned};
use crate::hash::{Hash, hash_value};
use crate::ids::{AttributeId, MemberId, NetworkId, PinId, ViewId};
use crate::keys::{PublicKey, Signed};
use crate::predicate::Predicate;
use crate::schema::Attribute;
use crate::view::{View, ViewDefinition};

/// The settings, attributes, views and coordinators of a network. Clones share their content.
#[derive(Debug, Clone)]
pub struct Catalog {
    pub(super) counters: Counters,
    network: NetworkId,
    settings: Table<Settings>,
    attribute_table: Table<Attribute>,
    /// A removed view's row is reused, so the table does not grow with the log.
    view_table: Table<Option<StoredView>>,
    /// The renewal time and the cross-check status of the view in the same row. It is a separate
    /// table so that a change does not send the definition to every session again.
    renewal_table: Table<(u64, CrossCheckStatus)>,
    /// The coordinators and the certifiers.
    coordinator_table: Table<Signed<MemberEnrollment>>,
    pin_table: Table<Pin>,
    /// The content of `attribute_table`.
    attributes: Arc<Vec<Attribute>>,
    /// The resolved content of `view_table` and `renewal_table`, by ascending identifier.
    views: Arc<Vec<ViewRecord>>,
}

/// A standing view before the registry has assigned its identifier.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandingView {
    /// The definition.
    pub definition: ViewDefinition,
    /// The slot in owner roots. A view that is alone in its slot has the shortest proofs.
    pub slot: u8,
    /// The expected number of cells at one owner.
    pub estimated_cell_count: u64,
}

/// Why a view exists.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViewKind {
    /// The steward or an announcement declared it. It stays until the steward retires it.
    Standing,
    /// Format version 1 only: an analyst declared it for a query. It expires when unused.
    OnDemand,
}

/// What analysts have reported about their cross-checks of a view. It only ever increases.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CrossCheckStatus {
    /// There is no report.
    #[default]
    Unchecked,
    /// In every report, all owners passed.
    Passed,
    /// In some report, an owner failed.
    Failed,
}

/// A view in the catalog.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ViewRecord {
    /// The resolved definition.
    pub view: Arc<View>,
    /// Why the view exists.
    pub kind: ViewKind,
    /// The declarer's estimate of the number of cells at one owner.
    pub estimated_cell_count: u64,
    /// The registry clock at the declaration.
    pub declared_at_ms: u64,
    /// The registry clock at the declaration or the latest renewal.
    pub renewed_at_ms: u64,
    /// The reported cross-checks.
    pub cross_check_status: CrossCheckStatus,
    row_index: u32,
}

/// A coordinator or a certifier that has not been revoked.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Coordinator<'a> {
    /// The identifier.
    pub member: MemberId,
    /// The `host:port` to dial.
    pub address: &'a str,
    /// The key that authenticates the connection.
    pub public_key: PublicKey,
}

/// The rows of a [`Catalog`] that changed since some tree size.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogDelta {
    /// The changed pins follow the counters, once the network has had a pin.
    counters: Extended<Counters, Vec<Row<Pin>>>,
    settings: Vec<Row<Settings>>,
    attributes: Vec<Row<Attribute>>,
    views: Vec<Row<Option<StoredView>>>,
    renewals: Vec<Row<(u64, CrossCheckStatus)>>,
    /// The changed enrollments of coordinators and certifiers.
    pub coordinators: Vec<Row<Signed<MemberEnrollment>>>,
}

/// The scalar fields of a [`Catalog`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "EncodedCounters", from = "EncodedCounters")]
pub struct Counters {
    /// The version of the rules.
    pub format_version: FormatVersion,
    /// The number of log leaves applied.
    pub tree_size: u64,
    /// The registry clock.
    pub clock_ms: u64,
    /// The timestamp of the latest seal.
    pub timestamp_ms: u64,
    /// The number of views ever declared.
    pub view_count: u32,
    /// Whether the root covers the table of pins: after the first pin, or with `coordinators_per_owner`.
    has_pins: bool,
    /// The number that the steward has set. It is encoded in place of `has_pins`, so it exceeds 1.
    coordinators_per_owner: Option<u8>,
}

type EncodedCounters = (Versioned<u64>, u64, u64, Flagged<u8>);

/// The identity, keys and limits of a network.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// The name of the log.
    pub origin: String,
    /// The steward's key in the genesis.
    pub steward_key: PublicKey,
    /// The keys that sign checkpoints.
    pub key_set: Signed<RegistryKeySet>,
    /// The quotas and timeouts.
    pub limits: Limits,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct StoredView {
    id: ViewId,
    slot: u8,
    definition: Arc<ViewDefinition>,
    kind: ViewKind,
    estimated_cell_count: u64,
    declared_at_ms: u64,
}

impl Catalog {
    /// Returns the identifier that every signature binds.
    pub fn network(&self) -> NetworkId {
        self.network
    }

    /// Returns the version of the rules that the network follows.
    pub fn format_version(&self) -> FormatVersion {
        self.counters.format_version
    }

    /// Returns the name of the log.
    pub fn origin(&self) -> &str {
        &self.settings().origin
    }

    /// Returns the steward's current key.
    pub fn steward_key(&self) -> &PublicKey {
        self.key_set().body.steward.get_key(self.genesis_key())
    }

    /// Returns the steward's first key, which identifies the network.
    pub fn genesis_key(&self) -> &PublicKey {
        &self.settings().steward_key
    }

    /// Returns the rotations of the steward's key, oldest first.
    pub fn rotations(&self) -> &[Rotation] {
        &self.key_set().body.steward.rotations
    }

    /// Returns whether `enrollment` is the current one of a coordinator or a certifier.
    pub fn has_server(&self, enrollment: &Signed<MemberEnrollment>) -> bool {
        self.coordinator_table.iter().any(|known| known == enrollment)
    }

    /// Returns the keys that sign a checkpoint of this state.
    pub fn key_set(&self) -> &Signed<RegistryKeySet> {
        &self.settings().key_set
    }

    /// Returns the quotas and timeouts.
    pub fn limits(&self) -> &Limits {
        &self.settings().limits
    }

    /// Returns the registry clock: the sum of the clamped intervals between seals.
    pub fn clock_ms(&self) -> u64 {
        self.counters.clock_ms
    }

    /// Returns the timestamp of the latest seal.
    pub fn timestamp_ms(&self) -> u64 {
        self.counters.timestamp_ms
    }

    /// Returns the log index of the latest change other than a renewal.
    pub fn changed_at(&self) -> u64 {
        (self.settings.changed_at())
            .max(self.attribute_table.changed_at())
            .max(self.view_table.changed_at())
            .max(self.coordinator_table.changed_at())
            .max(self.pin_table.changed_at())
    }

    /// Iterates over all pins, removed ones included, oldest first.
    pub fn list_pins(&self) -> impl Iterator<Item = (PinId, &Pin)> + Clone {
        (0..).map(PinId).zip(self.pin_table.iter())
    }

    /// Returns the pin `id`, even a removed one.
    pub fn get_pin(&self, id: PinId) -> Option<&Pin> {
        self.pin_table.get(id.0)
    }

    /// Returns the pin with `name`, even a removed one.
    pub fn find_pin(&self, name: &str) -> Option<(PinId, &Pin)> {
        self.list_pins().find(|(_, pin)| pin.name == name)
    }

    /// Returns the schema.
    pub fn attributes(&self) -> &[Attribute] {
        &self.attributes
    }

    /// Returns a shared reference to the schema, which outlives the catalog.
    pub fn share_attributes(&self) -> Arc<Vec<Attribute>> {
        self.attributes.clone()
    }

    /// Returns the log index of the entry that defined or retired the attribute `id`.
    pub fn get_definition_index(&self, id: AttributeId) -> Option<u64> {
        self.attribute_table.get_row(id.0).map(|row| row.changed_at)
    }

    /// Returns the views that have not expired or been retired, by ascending identifier.
    pub fn views(&self) -> &[ViewRecord] {
        &self.views
    }

    /// Returns the number of views ever declared, which is also the next identifier.
    pub fn view_count(&self) -> u32 {
        self.counters.view_count
    }

    /// Returns the view with identifier `id`.
    pub fn get_view(&self, id: ViewId) -> Option<&ViewRecord> {
        self.search_view(id).ok().map(|index| &self.views[index])
    }

    /// Returns the view with `definition`. There is at most one.
    pub fn find_view(&self, definition: &ViewDefinition) -> Option<&ViewRecord> {
        self.views.iter().find(|record| record.view.definition == *definition)
    }

    /// Returns the time since the latest renewal of `record`.
    pub fn get_idle_ms(&self, record: &ViewRecord) -> u64 {
        self.clock_ms().saturating_sub(record.renewed_at_ms)
    }

    /// Iterates over the coordinators that have not been revoked, by ascending identifier.
    pub fn coordinators(&self) -> impl Iterator<Item = Coordinator<'_>> + Clone {
        self.list_servers(MemberEnrollment::address)
    }

    /// Returns how many coordinators each owner has, if the network has that many.
    pub fn get_coordinators_per_owner(&self) -> usize {
        match self.counters.coordinators_per_owner {
            _ if self.format_version() < FormatVersion::V5 => MIN_COORDINATORS_PER_OWNER,
            count => count.map_or(DEFAULT_COORDINATORS_PER_OWNER, usize::from),
        }
    }

    /// Iterates over the certifiers that have not been revoked, by ascending identifier.
    pub fn certifiers(&self) -> impl Iterator<Item = Coordinator<'_>> + Clone {
        self.list_servers(MemberEnrollment::certifier_address)
    }

    /// Returns whether any certifier is enrolled, even a revoked one.
    pub fn has_ever_had_certifiers(&self) -> bool {
        self.coordinator_table.iter().any(|row| row.body.certifier_address().is_some())
    }

    fn list_servers(
        &self,
        get_address: fn(&MemberEnrollment) -> Option<&str>,
    ) -> impl Iterator<Item = Coordinator<'_>> + Clone {
        self.coordinator_table.iter().filter_map(move |Signed { body, .. }| {
            let address = get_address(body).filter(|_| !body.is_revoked)?;
            Some(Coordinator { member: body.member, address, public_key: body.public_key })
        })
    }
}

/// Hashing and synchronization.
impl Catalog {
    /// Returns a catalog with `settings` and nothing else.
    pub fn new(format_version: FormatVersion, settings: Settings) -> Self {
        let mut catalog = Self {
            counters: Counters {
                format_version,
                tree_size: 0,
                clock_ms: 0,
                timestamp_ms: 0,
                view_count: 0,
                has_pins: false,
                coordinators_per_owner: None,
            },
            network: compute_network_id(&settings.origin, &settings.steward_key),
            settings: Table::default(),
            attribute_table: Table::default(),
            view_table: Table::default(),
            renewal_table: Table::default(),
            coordinator_table: Table::default(),
            pin_table: Table::default(),
            attributes: Arc::default(),
            views: Arc::default(),
        };
        catalog.settings.set(0, 0, settings);
        catalog
    }

    /// Returns the Merkle root of the catalog.
    pub fn root(&self) -> Hash {
        let table_roots = [
            self.settings.root(),
            self.attribute_table.root(),
            self.view_table.root(),
            self.renewal_table.root(),
            self.coordinator_table.root(),
        ];
        let pin_root = self.counters.has_pins.then(|| self.pin_table.root());
        hash_value("vfq/catalog/v1", &(Extended(self.counters, pin_root), table_roots))
    }

    pub(super) fn delta_since(&self, tree_size: u64) -> CatalogDelta {
        let pins = self.counters.has_pins.then(|| self.pin_table.copy_changes(tree_size));
        CatalogDelta {
            counters: Extended(self.counters, pins),
            settings: self.settings.copy_changes(tree_size),
            attributes: self.attribute_table.copy_changes(tree_size),
            views: self.view_table.copy_changes(tree_size),
            renewals: self.renewal_table.copy_changes(tree_size),
            coordinators: self.coordinator_table.copy_changes(tree_size),
        }
    }

    pub(super) fn apply_delta(
        previous: Option<&Self>,
        delta: &CatalogDelta,
    ) -> Result<Self, DeltaError> {
        let Extended(counters, pins) = &delta.counters;
        let mut catalog = match previous {
            Some(previous) => previous.clone(),
            None => {
                let [Row { index: 0, value: settings, .. }] = &delta.settings[..] else {
                    return Err(DeltaError::MissingSettings);
                };
                Self::new(counters.format_version, settings.clone())
            }
        };
        catalog.counters = *counters;
        match pins {
            Some(pins) => catalog.pin_table.apply_changes(pins)?,
            None => catalog.pin_table = Table::default(),
        }
        catalog.settings.apply_changes(&delta.settings)?;
        catalog.attribute_table.apply_changes(&delta.attributes)?;
        let view_rows = catalog.share_filters(&delta.views);
        catalog.view_table.apply_changes(&view_rows)?;
        catalog.renewal_table.apply_changes(&delta.renewals)?;
        catalog.coordinator_table.apply_changes(&delta.coordinators)?;
        catalog.network = compute_network_id(catalog.origin(), catalog.genesis_key());
        for row in &delta.attributes {
            row.value.to_announced().validate()?;
            let attributes = Arc::make_mut(&mut catalog.attributes);
            match attributes.get_mut(row.index as usize) {
                Some(attribute) => attribute.clone_from(&row.value),
                None => attributes.push(row.value.clone()),
            }
        }
        if !delta.views.is_empty() || !delta.renewals.is_empty() {
            catalog.resolve_views(&view_rows)?;
        }
        Ok(catalog)
    }

    /// Returns a copy of `rows` in which equal filters share their memory with each other and with
    /// those of the latest views. A code set's views are declared together, and its list is long.
    fn share_filters(&self, rows: &[Row<Option<StoredView>>]) -> Vec<Row<Option<StoredView>>> {
        const SEARCHED_VIEW_COUNT: usize = 32;
        if rows.is_empty() {
            return Vec::new();
        }
        let latest_views = self.views.iter().rev().take(SEARCHED_VIEW_COUNT);
        let mut filters: BTreeSet<_> =
            latest_views.map(|record| &record.view.definition.filter).collect();
        filters.extend(rows.iter().flat_map(|row| &row.value).map(|view| &view.definition.filter));
        let mut shared_rows = rows.to_vec();
        for view in shared_rows.iter_mut().flat_map(|row| &mut row.value) {
            let filter =
                filters.get(&view.definition.filter).expect("the set has each row's filter");
            Arc::make_mut(&mut view.definition).filter = Predicate::clone(filter);
        }
        shared_rows
    }

    /// Updates `views` after `changed_rows`, which are ascending, were written to `view_table`.
    fn resolve_views(
        &mut self,
        changed_rows: &[Row<Option<StoredView>>],
    ) -> Result<(), DeltaError> {
        let views = Arc::make_mut(&mut self.views);
        views.retain(|record| {
            changed_rows.binary_search_by_key(&record.row_index, |row| row.index).is_err()
        });
        for row in changed_rows {
            let Some(stored) = &row.value else { continue };
            let definition = ViewDefinition::clone(&stored.definition);
            let view = View::new(stored.id, stored.slot, definition, &self.attributes)?;
            views.push(stored.to_record(Arc::new(view), row.index));
        }
        for record in views.iter_mut() {
            (record.renewed_at_ms, record.cross_check_status) =
                self.renewal_table.get(record.row_index).copied().unwrap_or_default();
        }
        views.sort_by_key(|record| record.view.id);
        match views.windows(2).find(|pair| pair[0].view.id == pair[1].view.id) {
            Some(pair) => Err(DeltaError::DuplicateView(pair[0].view.id)),
            None => Ok(()),
        }
    }
}

/// Changes, made by the entry at log index `counters.tree_size`. The caller checks the rules.
impl Catalog {
    /// Returns the log index of the entry that installed the key set.
    pub fn key_set_index(&self) -> u64 {
        self.settings.changed_at()
    }

    /// Returns the counters for a change.
    pub fn counters_mut(&mut self) -> &mut Counters {
        &mut self.counters
    }

    /// Replaces the key set.
    pub fn set_key_set(&mut self, key_set: Signed<RegistryKeySet>) {
        let settings = Settings { key_set, ..self.settings().clone() };
        self.settings.set(0, self.counters.tree_size, settings);
    }

    pub(super) fn set_coordinator(&mut self, enrollment: Signed<MemberEnrollment>) {
        let table = &mut self.coordinator_table;
        let index =
            table.iter().take_while(|other| other.body.member != enrollment.body.member).count();
        table.set(index as u32, self.counters.tree_size, enrollment);
    }

    /// Sets how many coordinators each owner has. `count` must exceed 1.
    pub fn set_coordinators_per_owner(&mut self, count: u8) {
        (self.counters.coordinators_per_owner, self.counters.has_pins) = (Some(count), true);
    }

    /// Replaces the record of the pin `id`, or adds it after the last one.
    pub fn set_pin(&mut self, id: PinId, pin: Pin) {
        self.counters.has_pins = true;
        self.pin_table.set(id.0, self.counters.tree_size, pin);
    }

    /// Adds `attribute`, and returns its identifier.
    pub fn push_attribute(&mut self, attribute: Attribute) -> AttributeId {
        let index = self.attribute_table.len();
        self.attribute_table.set(index, self.counters.tree_size, attribute.clone());
        Arc::make_mut(&mut self.attributes).push(attribute);
        AttributeId(index)
    }

    /// Marks the attribute `id` as retired.
    pub fn retire_attribute(&mut self, id: AttributeId) {
        self.replace_attribute(id, self.attributes[id.index()].to_retired());
    }

    /// Replaces the definition of the attribute `id`, which no view may read.
    pub fn replace_attribute(&mut self, id: AttributeId, attribute: Attribute) {
        self.attribute_table.set(id.0, self.counters.tree_size, attribute.clone());
        Arc::make_mut(&mut self.attributes)[id.index()] = attribute;
    }

    /// Adds `view`, or replaces the record with its identifier.
    pub fn set_view(&mut self, view: Arc<View>, kind: ViewKind, estimated_cell_count: u64) {
        let id = view.id;
        self.remove_view(id);
        let stored = StoredView {
            id,
            slot: view.slot,
            definition: Arc::new(view.definition.clone()),
            kind,
            estimated_cell_count,
            declared_at_ms: self.clock_ms(),
        };
        let row_index = self.view_table.iter().take_while(|row| row.is_some()).count() as u32;
        let (Ok(index) | Err(index)) = self.search_view(id);
        Arc::make_mut(&mut self.views).insert(index, stored.to_record(view, row_index));
        self.view_table.set(row_index, self.counters.tree_size, Some(stored));
        self.counters.view_count = self.counters.view_count.max(id.0 + 1);
        self.renew_view(id);
    }

    /// Sets the renewal time of the view `id` to the registry clock.
    pub fn renew_view(&mut self, id: ViewId) {
        let clock_ms = self.clock_ms();
        self.update_renewal_row(id, |record| record.renewed_at_ms = clock_ms);
    }

    /// Records a reported cross-check of the view `id`.
    pub fn record_cross_check(&mut self, id: ViewId, has_passed: bool) {
        let status = if has_passed { CrossCheckStatus::Passed } else { CrossCheckStatus::Failed };
        self.update_renewal_row(id, |record| {
            record.cross_check_status = record.cross_check_status.max(status);
        });
    }

    /// Removes the view `id`, if it exists.
    pub fn remove_view(&mut self, id: ViewId) {
        let Ok(index) = self.search_view(id) else { return };
        let record = Arc::make_mut(&mut self.views).remove(index);
        self.view_table.set(record.row_index, self.counters.tree_size, None);
    }

    fn update_renewal_row(&mut self, id: ViewId, update: impl FnOnce(&mut ViewRecord)) {
        let Ok(index) = self.search_view(id) else { return };
        let record = &mut Arc::make_mut(&mut self.views)[index];
        update(record);
        let row = (record.renewed_at_ms, record.cross_check_status);
        self.renewal_table.set(record.row_index, self.counters.tree_size, row);
    }

    fn search_view(&self, id: ViewId) -> Result<usize, usize> {
        self.views.binary_search_by_key(&id, |record| record.view.id)
    }

    fn settings(&self) -> &Settings {
        self.settings.get(0).expect("Catalog::new stores the settings")
    }
}

impl Extensible for Counters {
    fn is_extended(&self) -> bool {
        self.has_pins
    }
}

impl From<Counters> for EncodedCounters {
    fn from(counters: Counters) -> Self {
        let tree_size = Versioned(counters.format_version, counters.tree_size);
        let extension = counters.coordinators_per_owner.unwrap_or(counters.has_pins.into());
        let view_count = Flagged(counters.view_count, extension);
        (tree_size, counters.clock_ms, counters.timestamp_ms, view_count)
    }
}

impl From<EncodedCounters> for Counters {
    fn from(encoded: EncodedCounters) -> Self {
        let (Versioned(format_version, tree_size), clock_ms, timestamp_ms, view_count) = encoded;
        let Flagged(view_count, extension) = view_count;
        let (has_pins, coordinators_per_owner) =
            (extension > 0, (extension > 1).then_some(extension));
        Self {
            format_version,
            tree_size,
            clock_ms,
            timestamp_ms,
            view_count,
            has_pins,
            coordinators_per_owner,
        }
    }
}

impl StoredView {
    fn to_record(&self, view: Arc<View>, row_index: u32) -> ViewRecord {
        let Self { kind, estimated_cell_count, declared_at_ms, .. } = *self;
        ViewRecord {
            view,
            kind,
            estimated_cell_count,
            declared_at_ms,
            renewed_at_ms: declared_at_ms,
            cross_check_status: CrossCheckStatus::Unchecked,
            row_index,
        }
    }
}
