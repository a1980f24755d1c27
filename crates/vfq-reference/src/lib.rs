//! A plain verifier of saved answers, to be read beside the specifications in `docs/`.
//!
//! It has its own decoders, hash inputs and checks, and no optimizations. Only `binding` uses other
//! code of vfq. Nothing in the file is trusted, and the trust file is.
//!
//! | Read in this order | Establishes |
//! | --- | --- |
//! | `answer` | The steps of `docs/saved-answers.md`, which call everything below |
//! | `encoding`, `model` | Nothing: they define bytes, values and scans |
//! | `checkpoint`, `state` | A quorum has signed this catalog and these owner roots |
//! | `binding` | These scans compute the statement |
//! | `tree` | A root commits to these cells of a view scan |
//! | `round`, `cells` | The log commits an owner to these cells of a row scan |
//! | `proof_rule` | These owners need a row proof |
//! | `row_proof` | An owner's committed rows yield these cells |

#![forbid(unsafe_code)]

mod answer;
mod binding;
mod cells;
mod checkpoint;
mod encoding;
mod model;
mod proof_rule;
mod round;
mod row_proof;
mod state;
mod tree;

pub use answer::{Answer, StatementResult, verify_answer};
pub use cells::decode_cells;
pub use checkpoint::Trust;
pub use model::Type;
pub use tree::read_tree_proof;
