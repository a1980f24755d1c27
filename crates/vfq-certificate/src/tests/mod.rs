//! Tests, and the hook through which they make the prover cheat.

mod cheating;
mod cost;
mod coverage;
mod honest;
mod malformed;
mod period;
mod random;
mod sections;

use std::cell::RefCell;

use vfq_row_proof::row_sum::{RowSum, Scalar};

use crate::sumcheck::Sumcheck;

/// A value of the prover, before it is used.
pub enum Secret<'a, 'b> {
    /// The piece of each segment's version.
    VersionPieces(&'a mut [u32]),
    /// Whether the first rounds come from all rows, and not partly from the claimed totals.
    IncludesFirstRows(&'a mut bool),
    /// A round's constant and quadratic coefficient, the tables behind them, and the state before.
    Round(&'a mut [Scalar; 2], &'a [[Vec<Scalar>; 2]], &'a Sumcheck<'b>),
    /// Whether the last claim holds. The prover stops unless it does.
    IsTrue(&'a mut bool),
    /// The row sum, and the factor by which the last claim exceeds its value.
    RowSum(&'a mut RowSum, Scalar),
}

type Strategy = Box<dyn FnMut(Secret)>;

thread_local! {
    static STRATEGY: RefCell<Option<Strategy>> = const { RefCell::new(None) };
}

pub fn tamper_with(secret: Secret) {
    STRATEGY.with_borrow_mut(|strategy| strategy.as_mut().map(|strategy| strategy(secret)));
}

/// Runs `function` while `strategy` can change each secret.
fn run_malicious_prover<T>(
    strategy: impl FnMut(Secret) + 'static,
    function: impl FnOnce() -> T,
) -> T {
    STRATEGY.set(Some(Box::new(strategy)));
    let result = function();
    STRATEGY.set(None);
    result
}
