//! Checkpoints of the registry log, in the C2SP `tlog-checkpoint` and `signed-note` formats.
//!
//! Nothing here is verified. `vfq_verify::VerifiedCheckpoint` checks the key set and the quorum.

mod epoch;
mod nodes;
mod rotation;

use std::collections::BTreeSet;
use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub use self::epoch::Epoch;
pub use self::nodes::{NodeRecord, RegistryNode};
pub use self::rotation::{
    MAX_CONSECUTIVE_ROTATIONS, MAX_RECOVERY_KEYS, Rotation, RotationChain, SEQUENCES_PER_ANCHOR,
    continues_rotations,
};
use crate::hash::{Hash, hash_value};
use crate::ids::NetworkId;
use crate::keys::{PublicKey, SecretKey, Signable, Signature, Signed};

/// The most keys in a [`RegistryKeySet`].
pub const MAX_REGISTRY_KEYS: usize = 15;
/// The longest origin or key name, in bytes.
pub const MAX_NOTE_NAME_BYTES: usize = 128;

const ED25519_SIGNATURE_TYPE: u8 = 0x01;
const SIGNATURE_LINE_PREFIX: &str = "\u{2014} ";

/// Returns the identifier of the network with this log `origin` and `steward_key`.
pub fn compute_network_id(origin: &str, steward_key: &PublicKey) -> NetworkId {
    NetworkId(hash_value("vfq/network/v1", &(origin, steward_key)))
}

/// Returns whether `name` can be an origin or a key name.
pub fn is_valid_note_name(name: &str) -> bool {
    (1..=MAX_NOTE_NAME_BYTES).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_graphic() && byte != b'+')
}

/// A commitment to the first `size` leaves of the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The name of the log.
    pub origin: String,
    /// The number of leaves.
    pub size: u64,
    /// The RFC 6962 root.
    pub root: Hash,
}

/// A registry node's named key. `Display` gives the `name+id+base64` form of `signed-note`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerifierKey {
    /// The name on the node's signature lines.
    pub name: String,
    /// The node's key.
    pub public_key: PublicKey,
}

/// The registry nodes' keys, as the steward signs them.
///
/// A set signs the checkpoints from the entry that installs it to the entry that installs the next.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct RegistryKeySet {
    /// The number of earlier sets, including any that the log has lost.
    pub sequence: u32,
    /// The lowest log index at which the set can be installed: the size that the steward last saw.
    pub first_index: u64,
    /// One key for each node that votes.
    pub keys: Vec<VerifierKey>,
    /// The history that the set signs.
    #[serde(default, skip_serializing_if = "Epoch::is_first")]
    pub epoch: Epoch,
    /// See [`Self::list_nodes`]. Until the membership changes it is empty, and the index of a node is
    /// the position of its key.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<NodeRecord>,
    /// The rotations that lead to the key which signs the set.
    #[serde(default, skip_serializing_if = "RotationChain::is_empty")]
    pub steward: RotationChain,
}

/// One node's signature of [`Checkpoint::to_text`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSignature {
    /// The index into [`RegistryKeySet::keys`].
    pub key_index: u8,
    /// The signature.
    pub signature: Signature,
}

/// A checkpoint with signatures from one key set.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedCheckpoint {
    /// The signed statement.
    pub body: Checkpoint,
    /// The key set of the state at the checkpoint.
    pub key_set: Signed<RegistryKeySet>,
    /// At most one signature for each key.
    pub signatures: Vec<NodeSignature>,
}

/// A text is not a signed checkpoint. The field names the malformed part.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("checkpoint note has a malformed {0}")]
pub struct NoteError(pub &'static str);

impl Checkpoint {
    /// Returns the three lines that nodes sign.
    pub fn to_text(&self) -> String {
        format!("{}\n{}\n{}\n", self.origin, self.size, self.format_root())
    }

    /// Returns the root in base64.
    pub fn format_root(&self) -> String {
        BASE64.encode(self.root.0)
    }

    /// Returns the signature of the node that holds `key`.
    pub fn sign(&self, key: &SecretKey) -> Signature {
        key.sign_bytes(self.to_text().as_bytes())
    }

    /// Parses the text of a signed `note` and ignores its signatures.
    pub fn parse_note(note: &str) -> Result<Self, NoteError> {
        let (text, _) = split_note(note)?;
        let [origin, size, root] = text.split('\n').collect::<Vec<_>>()[..] else {
            return Err(NoteError("line count"));
        };
        let size = size.parse().ok().filter(|parsed: &u64| parsed.to_string() == size);
        let root = BASE64.decode(root).ok().and_then(|bytes| bytes.try_into().ok());
        Ok(Self {
            origin: origin.to_owned(),
            size: size.ok_or(NoteError("tree size"))?,
            root: Hash(root.ok_or(NoteError("root hash"))?),
        })
    }
}

impl VerifierKey {
    /// Returns the key ID that precedes each of this key's signatures in a note.
    pub fn compute_id(&self) -> [u8; 4] {
        let hasher = Sha256::new_with_prefix(&self.name).chain_update("\n");
        let digest = hasher.chain_update(self.encode_key()).finalize();
        std::array::from_fn(|index| digest[index])
    }

    fn encode_key(&self) -> Vec<u8> {
        [&[ED25519_SIGNATURE_TYPE][..], &self.public_key.0].concat()
    }
}

impl fmt::Display for VerifierKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (id, key) = (hex::encode(self.compute_id()), BASE64.encode(self.encode_key()));
        write!(formatter, "{}+{id}+{key}", self.name)
    }
}

impl Signable for RegistryKeySet {
    const DOMAIN: &'static str = "vfq/registry-key-set/v1";
}

impl RegistryKeySet {
    /// Returns the number of keys in a majority.
    pub fn quorum_size(&self) -> usize {
        self.keys.len() / 2 + 1
    }

    /// Returns the index of `public_key`.
    pub fn find_key(&self, public_key: &PublicKey) -> Option<u8> {
        self.keys.iter().position(|key| key.public_key == *public_key)?.try_into().ok()
    }

    /// Returns whether the set has 1 to [`MAX_REGISTRY_KEYS`] distinct keys with valid names, and
    /// [`Self::is_within_anchors`].
    pub fn is_valid(&self) -> bool {
        let distinct_keys: BTreeSet<_> = self.keys.iter().map(|key| key.public_key).collect();
        (1..=MAX_REGISTRY_KEYS).contains(&self.keys.len())
            && distinct_keys.len() == self.keys.len()
            && self.is_within_anchors()
            && self.keys.iter().all(|key| is_valid_note_name(&key.name))
    }
}

impl SignedCheckpoint {
    /// Returns the signed note. Signatures whose `key_index` is out of range are left out.
    pub fn to_note(&self) -> String {
        let lines = self.signatures.iter().filter_map(|NodeSignature { key_index, signature }| {
            let key = self.key_set.body.keys.get(usize::from(*key_index))?;
            let encoded = BASE64.encode([&key.compute_id()[..], &signature.to_bytes()].concat());
            Some(format!("{SIGNATURE_LINE_PREFIX}{} {encoded}\n", key.name))
        });
        format!("{}\n{}", self.body.to_text(), lines.collect::<String>())
    }

    /// Parses a signed `note`. Signatures of keys outside `key_set` are left out.
    pub fn parse_note(note: &str, key_set: Signed<RegistryKeySet>) -> Result<Self, NoteError> {
        let malformed = NoteError("signature line");
        let mut signatures = Vec::new();
        for line in split_note(note)?.1.split('\n') {
            let fields = line.strip_prefix(SIGNATURE_LINE_PREFIX).ok_or(malformed)?;
            let (name, encoded) = fields.split_once(' ').ok_or(malformed)?;
            let bytes = BASE64.decode(encoded).map_err(|_| malformed)?;
            let (id, signature) = bytes.split_first_chunk().ok_or(malformed)?;
            let mut keys = (0..=u8::MAX).zip(&key_set.body.keys);
            if let Some((key_index, _)) =
                keys.find(|(_, key)| key.name == name && key.compute_id() == *id)
            {
                let signature = Signature::from_bytes(signature.try_into().map_err(|_| malformed)?);
                signatures.push(NodeSignature { key_index, signature });
            }
        }
        Ok(Self { body: Checkpoint::parse_note(note)?, key_set, signatures })
    }
}

/// Returns the text and the signature lines of `note`, each without its final newline.
fn split_note(note: &str) -> Result<(&str, &str), NoteError> {
    let parts = note.strip_suffix('\n').and_then(|note| note.split_once("\n\n"));
    parts.ok_or(NoteError("signature block"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formats_verifier_key_of_signed_note_specification() {
        let expected = "example.com/foo+530d903a+AekyeRrm56hApGFkyQR4ZCbV54Id2LKaANYcrnKv3U2k";
        let bytes = BASE64.decode(expected.rsplit('+').next().unwrap()).unwrap();
        let public_key = PublicKey(bytes[1..].try_into().unwrap());
        assert_eq!(
            VerifierKey { name: "example.com/foo".into(), public_key }.to_string(),
            expected
        );
    }

    #[test]
    fn parses_own_notes_and_rejects_malformed_ones() {
        let key = SecretKey::from_seed([1; 32]);
        let keys = vec![VerifierKey { name: "node".into(), public_key: key.public_key() }];
        let network = compute_network_id("log", &key.public_key());
        let key_set = Signed::sign(
            RegistryKeySet { sequence: 0, first_index: 0, keys, ..Default::default() },
            network,
            &key,
        );
        let body = Checkpoint { origin: "log".into(), size: 12, root: Hash([3; 32]) };
        let signatures = vec![NodeSignature { key_index: 0, signature: body.sign(&key) }];
        let checkpoint = SignedCheckpoint { body, key_set: key_set.clone(), signatures };
        let note = checkpoint.to_note();
        let parse_note = |note: &str| SignedCheckpoint::parse_note(note, key_set.clone());

        assert_eq!(parse_note(&note).unwrap(), checkpoint);
        assert_eq!(parse_note(&format!("{note}\u{2014} witness AAAAAAAA\n")).unwrap(), checkpoint);
        for (pattern, replacement) in [
            ("\n12\n", "\n012\n"),
            ("\n12\n", "\n+12\n"),
            ("=\n\n", "\n\n"),
            ("\n\n", "\nextra\n\n"),
            ("\u{2014}", "-"),
        ] {
            assert!(parse_note(&note.replace(pattern, replacement)).is_err(), "{replacement:?}");
        }
        assert!(note.char_indices().all(|(length, _)| parse_note(&note[..length]).is_err()));
    }
}
