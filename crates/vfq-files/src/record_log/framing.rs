//! The two layouts of a record's header. Both have 12 bytes, and their integers are little-endian.

/// The size of a record without its payload.
pub const HEADER_BYTES: usize = 12;
/// The longest payload. It bounds the allocation that a damaged length field can cause.
pub(super) const MAX_PAYLOAD_BYTES: usize = 256 << 20;
pub(super) const MARKER: [u8; 3] = [0xf5, b'V', b'Q'];
pub(super) const FORMAT_VERSION: u8 = 4;

pub(super) type Header = [u8; HEADER_BYTES];

/// The layout of the headers of one file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Framing {
    /// A 3-byte marker, this format version, the payload's length, and a CRC-32. The checksum also
    /// covers the record's offset, so bytes that were written to the wrong position are damage too.
    Marked(u8),
    /// The payload's length, its CRC-32, and the CRC-32 of those two. The registry's files use it.
    Plain,
}

impl Default for Framing {
    fn default() -> Self {
        Self::Marked(FORMAT_VERSION)
    }
}

impl Framing {
    /// Returns the header of the record at `offset`.
    pub fn build_header(self, offset: u64, payload: &[u8]) -> Header {
        let length = (payload.len() as u32).to_le_bytes();
        let mut hasher = crc32fast::Hasher::new();
        let [first, second] = match self {
            Self::Marked(version) => {
                let prefix = [MARKER[0], MARKER[1], MARKER[2], version];
                for part in [&offset.to_le_bytes()[..], &prefix, &length, payload] {
                    hasher.update(part);
                }
                [prefix, length]
            }
            Self::Plain => {
                let fields = [length, crc32fast::hash(payload).to_le_bytes()];
                hasher.update(fields.as_flattened());
                fields
            }
        };
        let fields = [first, second, hasher.finalize().to_le_bytes()];
        fields.as_flattened().try_into().expect("a header has three fields")
    }

    /// Returns the framing and the payload length that `header` claims, if it has this layout.
    pub(super) fn parse_header(self, header: &Header) -> Option<(Self, u32)> {
        let read_field = |index: usize| u32::from_le_bytes(header.as_chunks().0[index]);
        let claim = match self {
            Self::Marked(_) => {
                header.starts_with(&MARKER).then(|| (Self::Marked(header[3]), read_field(1)))
            }
            Self::Plain => {
                (crc32fast::hash(&header[..8]) == read_field(2)).then(|| (self, read_field(0)))
            }
        };
        claim.filter(|&(_, length)| length as usize <= MAX_PAYLOAD_BYTES)
    }
}
