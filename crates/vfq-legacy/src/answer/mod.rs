//! Saved answers of file versions 1 to 3.

mod code_ranking;
mod cross_check;
mod proof_rule;
mod scan;
mod signed;
mod statement;
mod unsigned;

use anyhow::{Result, anyhow};
use vfq_core::ids::MemberId;
use vfq_files::FileFormat;
use vfq_verify::Trust;
use vfq_verify::answer::{RowProofVerifier, VerifiedAnswer};

pub use self::code_ranking::PrefixBound;
pub use self::cross_check::CrossCheck;
pub use self::scan::SavedViewScan;
pub use self::signed::{SavedPlan, SavedRoundScan, SignedAnswer, Version2, Version3};
pub use self::unsigned::{UnsignedAnswer, UnsignedStatement};

/// The format of a file that holds one [`UnsignedAnswer`].
pub const FORMAT_V1: FileFormat = FileFormat { magic: b"vfq-answer\n", version: 1 };
/// The format of a file that holds one signed [`Version2`].
pub const FORMAT_V2: FileFormat = FileFormat { version: 2, ..FORMAT_V1 };
/// The format of a file that holds one signed [`Version3`].
pub const FORMAT_V3: FileFormat = FileFormat { version: 3, ..FORMAT_V1 };

/// Verifies the `content` of a file, and returns the answer and the analyst who signed it, if any.
/// Returns `None` unless the file has the header of version 1, 2 or 3.
pub fn verify_answer_file(
    content: &[u8],
    trust: &Trust,
    verify_row_proofs: RowProofVerifier,
) -> Option<Result<(VerifiedAnswer, Option<MemberId>)>> {
    let version = u16::from_le_bytes(*content.strip_prefix(FORMAT_V1.magic)?.first_chunk()?);
    let verify_file = || {
        if version == FORMAT_V1.version {
            let saved: UnsignedAnswer = FORMAT_V1.decode(content).map_err(|text| anyhow!(text))?;
            return Ok((saved.verify(trust)?, None));
        }
        let saved = SignedAnswer::decode_file(content, version, trust)?;
        let (answer, author) = saved.verify(version, trust, verify_row_proofs)?;
        Ok((answer, Some(author)))
    };
    (FORMAT_V1.version..=FORMAT_V3.version).contains(&version).then(verify_file)
}
