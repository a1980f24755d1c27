//! The admission rules that only format versions 1 to 3 have. They are frozen, because the replay
//! of an old log must reproduce its state roots.

mod attribute_views;
pub(crate) mod challenge_rules;
pub(crate) mod challenge_rules_v2;
mod restoration_rules;
pub(crate) mod round_rules;
pub(crate) mod view_rules;
