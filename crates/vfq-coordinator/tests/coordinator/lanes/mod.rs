//! Tests of the lane machine in virtual time.

mod dishonest_parties;
mod simulation;
mod timing;
