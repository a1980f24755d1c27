//! Tests of the lane machine in virtual time.

mod dishonest_parties;
mod random_events;
mod simulation;
mod timing;
