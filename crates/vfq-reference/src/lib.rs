//! A plain verifier of saved answers, to be read beside the specifications in `docs/`.
//!
//! It has no optimization, and takes only the meaning of SQL from the rest of vfq: the parser and
//! [`vfq_sql::model`]. Read the modules in this order:
//!
//! | Module | Specification |
//! | --- | --- |
//! | `answer`, `format` | saved-answers.md |
//! | `hashing`, `steward`, `checkpoint`, `state` | log-format.md |
//! | `binding`, `ranking` | saved-answers.md, "Binding" and "Rankings" |
//! | `bits`, `cells` | row-index.md, "Encoding of cells" |
//! | `row_proof` | row-proofs.md |
//! | `logged` | certified-answers.md |

#![forbid(unsafe_code)]

mod answer;
mod binding;
mod bits;
mod cells;
mod checkpoint;
mod format;
mod hashing;
mod logged;
mod ranking;
mod row_proof;
mod state;
mod steward;

pub use self::answer::{Answer, StatementResult};

pub use self::steward::Trust;

/// Verifies the saved, pending or Certified answer `file` for the network that `trust` describes.
pub fn verify_answer(file: &[u8], trust: &Trust) -> anyhow::Result<Answer> {
    if file.starts_with(logged::MAGIC) {
        return logged::verify_logged_answer(file, trust);
    }
    answer::verify_saved_answer(file, trust)
}

/// The steps that tests compare with their optimized counterparts, one at a time.
#[doc(hidden)]
pub mod steps {
    pub use crate::cells::decode_cells;
    pub use crate::row_proof::verify_scans;
}
