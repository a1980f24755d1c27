//! Sets up and administers a network in which no secret key leaves the machine that generated it.
//!
//! Two kinds of public file travel. A party sends the steward a [`Roster`] row with its public
//! key. The [`Steward`] returns a signed [`Network`] file, from which a [`PartyDirectory`] derives
//! its configuration. `docs/deployment.md` is the guide.

mod configuration;
mod error;
mod membership;
mod network;
mod party;
mod party_directory;
mod registry_session;
mod roster;
mod steward;

pub use configuration::{GENESIS_FILE, get_listen_address};
pub use error::{AdminError, Problem, Problems};
pub use membership::{Change, ChangeKind, Enrollment, Membership};
pub use network::{NETWORK_FILE, Network};
pub use party::{DEFAULT_MAX_ROWS, Party, PartyRole};
pub use party_directory::{JoinOutcome, PartyDirectory, read_or_generate_key};
pub use roster::{Roster, RosterRow, format_roster};
pub use steward::{RotationOptions, Steward};
