//! The summary of a file that is committed with its rows.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vfq_core::ids::AttributeId;
use vfq_core::schema::Attribute;
use vfq_core::schema::spelling::normalize_text;
use vfq_core::value::Value;
use vfq_files::FileFormat;
use vfq_rows::{Column, RowBatch};

use crate::fingerprint::{FingerprintVersion, KeyEncoding};
use crate::reading::Reading;
use crate::row_hash::{hash_rows, mix_bits};
use crate::{FileColumns, SourceBatch};

const FORMAT: FileFormat = FileFormat { magic: b"vfq-source", version: 6 };
/// Lacks the [`Reading`]. Its loads hashed keys by spelling, and have [`FingerprintVersion::V1`].
const SPELLED_KEY_FORMAT: FileFormat = FileFormat { version: 5, ..FORMAT };
const LEGACY_FORMAT: FileFormat = FileFormat { version: 4, ..FORMAT };

/// What a later file is compared with, apart from the stored rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileProfile {
    pub(super) layout: Layout,
    /// Covers all rows of the file, including the omitted ones.
    pub(super) digests: RowDigests,
    /// The digests of the earlier file that is a prefix of this one.
    pub(super) extended_digests: Option<RowDigests>,
    /// That of `digests`. It follows from the version of the profile's format.
    #[serde(skip)]
    pub(super) fingerprint_version: FingerprintVersion,
    /// Encoded after the other fields. Profiles up to version 5 have none.
    #[serde(skip)]
    pub(super) reading: Option<Reading>,
}

/// What decides how the rows of a load are compared. An owner has few distinct layouts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Layout {
    pub source: String,
    /// The attributes that have a value in any row.
    pub attributes: BTreeSet<AttributeId>,
    pub stored_hash: StoredHash,
}

/// The meaning of the hash that is stored with each row. `names_hash` covers the hashed columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum StoredHash {
    /// A field hash in [`FingerprintVersion::V1`].
    FieldsV1 {
        names_hash: u64,
    },
    Key {
        names_hash: u64,
    },
    /// A fingerprint of release 0.1.0.
    LegacyFingerprint,
    /// 16 bits of such a fingerprint, and 48 bits that cover the identifiers and the values.
    LegacyIdentifiers {
        names_hash: u64,
    },
    Fields {
        names_hash: u64,
    },
}

/// Hashes of a sequence of rows. They do not depend on how the rows are split into batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct RowDigests {
    pub row_count: u64,
    pub values: u64,
    pub fingerprints: u64,
}

/// The profile of release 0.1.0.
#[derive(Deserialize)]
struct LegacyProfile {
    attributes: BTreeSet<AttributeId>,
    row_count: u64,
    _changed_row_count: u64,
    _date_bounds: Option<(i64, i64)>,
    _has_undated_rows: bool,
    _has_fingerprints: bool,
    /// Hashes of the identifier columns' names and of the mapped attributes.
    identifier_layout: Option<(u64, u64)>,
    values: u64,
    _unordered_values: u64,
    fingerprints: u64,
}

impl FileProfile {
    pub(super) fn new(
        source: &str,
        columns: &FileColumns,
        digests: RowDigests,
        extended_digests: Option<RowDigests>,
    ) -> Self {
        let stored_hash = match &columns.key {
            Some(key) => {
                StoredHash::Key { names_hash: key.compute_names_hash(KeyEncoding::default()) }
            }
            None => StoredHash::Fields { names_hash: columns.unmapped_names_hash },
        };
        let attributes = columns.filled_attributes.clone();
        let layout = Layout { source: source.into(), attributes, stored_hash };
        Self {
            layout,
            digests,
            extended_digests,
            fingerprint_version: FingerprintVersion::V2,
            reading: Some(columns.reading.clone()),
        }
    }

    /// Returns the source of the load, unless its rows belong to `source`.
    pub fn find_other_source(&self, source: &str) -> Option<&str> {
        (!self.layout.belongs_to(source)).then_some(&self.layout.source)
    }

    /// Returns the number of rows of the file, including the omitted ones.
    pub fn get_row_count(&self) -> u64 {
        self.digests.row_count
    }

    /// Returns whether any row of the file had a value in the attribute `id`.
    pub fn has_attribute(&self, id: AttributeId) -> bool {
        self.layout.attributes.contains(&id)
    }

    /// Returns the summary with which to commit the load.
    pub fn encode(&self) -> Vec<u8> {
        FORMAT.encode(&(self, &self.reading))
    }

    /// Decodes the `summary` of a load of any release, or returns what is wrong with it.
    pub fn decode(summary: &[u8]) -> Result<Self, String> {
        let profile = FORMAT.decode(summary).map(|(profile, reading)| Self { reading, ..profile });
        profile.or_else(|reason| {
            let decode_legacy = |_| LEGACY_FORMAT.decode::<LegacyProfile>(summary).map(Self::from);
            let profile = SPELLED_KEY_FORMAT.decode(summary).or_else(decode_legacy).or(Err(reason));
            profile.map(|profile| Self { fingerprint_version: FingerprintVersion::V1, ..profile })
        })
    }
}

impl From<LegacyProfile> for FileProfile {
    fn from(profile: LegacyProfile) -> Self {
        let LegacyProfile { attributes, row_count, values, fingerprints, .. } = profile;
        let stored_hash = match profile.identifier_layout {
            Some((names_hash, _)) => StoredHash::LegacyIdentifiers { names_hash },
            None => StoredHash::LegacyFingerprint,
        };
        Self {
            layout: Layout { source: String::new(), attributes, stored_hash },
            digests: RowDigests { row_count, values, fingerprints },
            extended_digests: None,
            fingerprint_version: FingerprintVersion::V1,
            reading: None,
        }
    }
}

impl Layout {
    /// Whether files of `source` can repeat the rows. Release 0.1.0 did not record sources.
    pub fn belongs_to(&self, source: &str) -> bool {
        self.source == source || self.is_legacy()
    }

    /// Whether release 0.1.0 stored the rows.
    pub fn is_legacy(&self) -> bool {
        matches!(
            self.stored_hash,
            StoredHash::LegacyFingerprint | StoredHash::LegacyIdentifiers { .. }
        )
    }

    /// Returns the `names_hash` of the unmapped columns, if each row is stored with its field hash.
    pub fn get_field_names_hash(&self) -> Option<u64> {
        match self.stored_hash {
            StoredHash::Fields { names_hash } | StoredHash::FieldsV1 { names_hash } => {
                Some(names_hash)
            }
            _ => None,
        }
    }

    /// Returns the version of the fingerprints or field hashes that are stored with the rows.
    pub fn get_fingerprint_version(&self) -> FingerprintVersion {
        match self.stored_hash {
            StoredHash::Fields { .. } => FingerprintVersion::V2,
            _ => FingerprintVersion::V1,
        }
    }

    /// Returns the names of the attributes that have values in `columns` and none in this layout.
    pub fn list_missing_attributes(
        &self,
        columns: &FileColumns,
        attributes: &[(AttributeId, Attribute)],
    ) -> Vec<String> {
        let missing_ids = &columns.filled_attributes - &self.attributes;
        let missing = attributes.iter().filter(|(id, _)| missing_ids.contains(id));
        missing.map(|(_, attribute)| attribute.name.clone()).collect()
    }

    /// Gives stored `rows` the spelling that their file would have today: `I10` for `I10.X`.
    pub fn normalize_rows(&self, rows: &mut RowBatch, attributes: &[(AttributeId, Attribute)]) {
        for (id, attribute) in attributes.iter().filter(|_| self.is_legacy()) {
            if let Some(Column::Texts { dictionary, .. }) = rows.columns.get_mut(id) {
                let normalize_value = |value: &Value| {
                    let text = normalize_text(&attribute.value_type, value.as_text()?);
                    text.ok().map(Value::Text)
                };
                *dictionary = (dictionary.iter())
                    .map(|value| normalize_value(value).unwrap_or_else(|| value.clone()))
                    .collect();
            }
        }
    }
}

impl RowDigests {
    /// Adds the rows of `batch`, and passes the digests after each one to `visit`.
    pub fn add_batch(&mut self, batch: &SourceBatch, visit: impl FnMut(Self)) {
        self.add_batch_in_version(batch, FingerprintVersion::V2, visit);
    }

    /// Like [`Self::add_batch`], with the fingerprints of `version`.
    pub fn add_batch_in_version(
        &mut self,
        batch: &SourceBatch,
        version: FingerprintVersion,
        mut visit: impl FnMut(Self),
    ) {
        let hashes = hash_rows(&batch.rows, &batch.rows.columns.keys().copied().collect());
        for (value_hash, &fingerprint) in hashes.into_iter().zip(batch.get_fingerprints(version)) {
            self.row_count += 1;
            self.values = mix_bits(self.values).wrapping_add(value_hash);
            self.fingerprints = mix_bits(self.fingerprints).wrapping_add(fingerprint);
            visit(*self);
        }
    }
}
