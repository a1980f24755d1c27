//! Tests of whole proofs, and the means by which they turn the prover into a malicious one.

mod cancellation;
mod consistency;
mod date_bounds;
mod forged_arguments;
mod forged_patients;
mod forged_retractions;
mod forged_rows;
mod honest;
mod malformed;
mod owner;
mod patients;
mod planning;
mod random;
mod retractions;
mod rewrites;
mod row_sums;
mod segments;
mod shared_scans;
mod transitions;
mod vectors;
mod verifier_cost;
mod version1;

use std::cell::RefCell;
use std::mem::forget;

use vfq_core::row_scan::Cells;

use crate::argument::inner_product::Opening;
use crate::argument::session::Linear;
use crate::chunk_tree::Bounds;
use crate::field::Scalar;
use crate::patients::tables::TableFormat;
use crate::prover::{Entry, Page, PatientWitness};
use crate::{InstructionSet, SegmentSummary};

/// A value of the prover, before it is used.
pub enum Secret<'a> {
    /// The bounds of each chunk of a sorted segment.
    Bounds(&'a mut [Bounds]),
    /// A page before its commitment.
    EncodedPage(&'a mut Page),
    /// A page that was read for a proof.
    ReadPage(&'a SegmentSummary, &'a mut Page),
    /// The marks of one chunk. Those of rows come first.
    Marks(&'a mut [u8]),
    /// The page of a chunk's marks, with its padding.
    MarkPage(&'a mut Page),
    Cells(&'a mut [Cells]),
    /// The cells of the unmatched retractions. The prover stops unless they are empty.
    UnmatchedCells(&'a mut Vec<Cells>),
    /// Whether a patient scan selects an unmatched retraction. The prover then stops.
    HasUnmatched(&'a mut bool),
    /// The most totals of one range of patients.
    MaxTotalCount(&'a mut usize),
    /// The key of each patient's index date.
    IndexDates(&'a mut rustc_hash::FxHashMap<u64, u64>),
    /// The day offset of each row of a chunk.
    DayOffsets(&'a mut [u32]),
    /// A patient scan's witness before membership is decided, and after.
    Subqueries(&'a mut PatientWitness),
    Entries(&'a mut PatientWitness),
    /// The pages of one chunk of a witness table.
    TablePages(&'a TableFormat, &'a mut [Page]),
    /// The total of a part, as the only element.
    Total(&'a mut [Scalar]),
    Variables(Variables<'a>),
    /// The (generator index, scalar) terms of a message.
    CommittedTerms(&'a mut Vec<(usize, Scalar)>),
    /// The entry of each position of a column, and the entries.
    Positions(&'a mut [u32], &'a mut [Entry]),
    KeyWeights(&'a mut Vec<Entry>, &'a mut Vec<Scalar>),
    /// A row of a key table's chunk, and its slots.
    KeySlots(usize, &'a mut [u64]),
}

/// A session just before a challenge.
pub struct Variables<'a> {
    pub values: &'a mut [Scalar],
    pub committed_count: usize,
    /// The earlier variables that are not fixed yet, each with its pad.
    pub pending_pads: &'a [(usize, Scalar)],
    pub linear_constraints: &'a [(Linear, Vec<Opening>)],
    pub quadratic_constraints: &'a mut [(Vec<[Linear; 2]>, Linear)],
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
    // Makes this thread a pool of its own, unless it is one, so that `strategy` sees every task.
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build().map(forget).ok();
    assert_eq!(rayon::current_num_threads(), 1);
    STRATEGY.set(Some(Box::new(strategy)));
    let result = function();
    STRATEGY.set(None);
    result
}

/// Runs `function` with each supported instruction set, in pools of different sizes.
pub fn run_with_each_instruction_set(mut function: impl FnMut() + Send) {
    for (instruction_set, thread_count) in
        InstructionSet::list_supported().into_iter().zip([1, 3, 2])
    {
        println!("instruction_set {instruction_set:?}, thread_count {thread_count}");
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
        let pool = pool.start_handler(move |_| instruction_set.select_for_thread());
        pool.build().unwrap().install(&mut function);
    }
}
