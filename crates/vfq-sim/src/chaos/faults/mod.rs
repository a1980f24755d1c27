//! The catalog of faults. Each is a procedure that injects it, holds it and repairs it.

mod certifier;
mod client;
mod coordinator;
mod injector;
mod operator;
mod owner;
mod owner_lies;
mod registry;

use strum::{EnumMessage, IntoStaticStr, VariantArray};

pub(super) use self::injector::{Injector, Testbed};
use super::history::Impact;

/// A fault that `vfq chaos` can inject. Its name starts with the role that it affects.
#[derive(Debug, Clone, Copy, PartialEq, Eq, IntoStaticStr, VariantArray, EnumMessage)]
#[strum(serialize_all = "kebab-case")]
pub enum Fault {
    /// Kills the leader and as many other nodes as leave a majority.
    RegistryKill,
    /// Kills three leaders in turn, each just after it has logged a round.
    RegistryKillInRound,
    /// Pauses the leader.
    RegistryPause,
    /// Cuts a minority with the leader off from the other nodes, but not from coordinators.
    RegistryPartition,
    /// Blocks the leader's messages to the other nodes, then theirs to the leader.
    RegistryOneWayPartition,
    /// Kills a majority of the nodes.
    RegistryMajorityLoss,
    /// Kills every node and deletes its restart mark.
    RegistryPowerLoss,
    /// After a power loss, leaves one node down until the others ask for an operator.
    RegistryMissingNode,
    /// Fills every node's disk.
    RegistryDiskFull,
    /// Fails the leader's writes, first without and then with their taking effect.
    RegistryFailedWrite,
    /// Flips one bit in each file of the leader.
    RegistryFlippedBit,
    /// Restarts the leader on an empty disk.
    RegistryEmptyDisk,
    /// Restores a node from a backup while the other holders of the newest entries are cut off.
    RegistryOldBackup,
    /// Moves the clocks of the leader and the followers an hour apart, in both directions.
    RegistryClockJump,
    /// Kills one coordinator.
    CoordinatorKill,
    /// Pauses one coordinator.
    CoordinatorPause,
    /// Has one coordinator go through every dishonest behavior.
    CoordinatorDishonest,
    /// Cuts one coordinator off from the registry for over 10 s.
    CoordinatorLag,
    /// Leaves clients only a coordinator that is cut off from the registry, for over 10 s.
    CoordinatorStaleFailover,
    /// Restarts every coordinator, so that all owners reconnect at once.
    CoordinatorRestartAll,
    /// Crashes an owner before and after each disk operation of an append.
    OwnerCrash,
    /// Pauses owners with their sockets open.
    OwnerStall,
    /// Fails owners' writes: a full disk, then errors without and with an effect.
    OwnerFailedWrite,
    /// Discards the registry's replies to writes that it has received.
    OwnerLostAcknowledgment,
    /// Restores owners from a backup, and then loads their lost rows again.
    OwnerOldBackup,
    /// Restarts owners on an empty disk, and then has the steward reset them.
    OwnerReset,
    /// Runs a second process with the same owners' keys.
    OwnerDuplicate,
    /// Has owners go through every way to send an invalid reply or sign invalid cells.
    OwnerDishonest,
    /// Has an owner double its results in rounds, and then has the steward reset it.
    OwnerFalseResults,
    /// Has an owner sign another result root for each of its coordinators.
    OwnerTwoRoots,
    /// Has an owner misreport more rows than the default rule allows without a row proof.
    OwnerFalseRows,
    /// Has an owner withhold row proofs, and then waits until coordinators ask it again.
    OwnerWithheldProofs,
    /// Advances a session's boot clock by an hour, as a suspend does.
    ClientSuspend,
    /// Kills `vfq query` calls at random points while others use the same session file.
    ClientKill,
    /// Kills two certifiers for longer than a period.
    CertifierKill,
    /// Pauses one certifier.
    CertifierPause,
    /// Restarts two certifiers on empty disks.
    CertifierEmptyDisk,
    /// Kills every certifier.
    CertifierRestartAll,
    /// Has an owner misreport one row, until the network excludes it.
    OwnerOneFalseRow,
    /// Rotates the steward's key, and kills the leader meanwhile.
    OperatorRotateKey,
    /// Adds a registry node and removes the leader, and kills a node during each command.
    OperatorReplaceNode,
    /// Stops and starts each process in turn, as an upgrade does.
    OperatorRollingRestart,
}

impl Fault {
    /// Every fault.
    pub const ALL: &[Self] = Self::VARIANTS;

    /// Returns the fault called `pattern`, or all faults of the role called `pattern`.
    pub fn find_faults(pattern: &str) -> anyhow::Result<Vec<Self>> {
        let is_match = |fault: &Self| fault.name() == pattern || fault.role() == pattern;
        let faults: Vec<Self> = Self::ALL.iter().copied().filter(is_match).collect();
        anyhow::ensure!(
            !faults.is_empty(),
            "{pattern:?} is neither a role nor a fault that `vfq chaos list` shows"
        );
        Ok(faults)
    }

    /// Returns the name, such as `registry-kill`.
    pub fn name(self) -> &'static str {
        self.into()
    }

    /// Returns the affected role, such as `registry`.
    pub fn role(self) -> &'static str {
        self.name().split('-').next().unwrap_or_default()
    }

    /// Returns whether a run with this fault has certifiers.
    pub fn needs_certifiers(self) -> bool {
        self.role() == "certifier"
            || matches!(self, Self::OwnerOneFalseRow | Self::OperatorRollingRestart)
    }

    /// Returns a sentence that describes the fault.
    pub fn description(self) -> &'static str {
        self.get_documentation().unwrap_or_default()
    }

    /// Injects the fault, and returns what it permits once it has ended.
    pub(super) fn run(self, injector: &mut Injector) -> anyhow::Result<Impact> {
        let procedure = match self {
            Self::RegistryKill => registry::kill_minority,
            Self::RegistryKillInRound => registry::kill_leader_within_rounds,
            Self::RegistryPause => registry::pause_leader,
            Self::RegistryPartition => registry::partition_minority,
            Self::RegistryOneWayPartition => registry::partition_one_way,
            Self::RegistryMajorityLoss => registry::kill_majority,
            Self::RegistryPowerLoss => registry::cut_power,
            Self::RegistryMissingNode => registry::cut_power_and_lose_node,
            Self::RegistryDiskFull => registry::fill_disks,
            Self::RegistryFailedWrite => registry::fail_writes,
            Self::RegistryFlippedBit => registry::flip_bits,
            Self::RegistryEmptyDisk => registry::erase_disk,
            Self::RegistryOldBackup => registry::restore_backup,
            Self::RegistryClockJump => registry::shift_clocks,
            Self::CoordinatorKill => coordinator::kill_one,
            Self::CoordinatorPause => coordinator::pause_one,
            Self::CoordinatorDishonest => coordinator::cycle_dishonest_behaviors,
            Self::CoordinatorLag => coordinator::cut_off_one,
            Self::CoordinatorStaleFailover => coordinator::force_stale_failover,
            Self::CoordinatorRestartAll => coordinator::restart_all,
            Self::OwnerCrash => owner::crash_at_each_step,
            Self::OwnerStall => owner::pause_host,
            Self::OwnerFailedWrite => owner::fail_writes,
            Self::OwnerLostAcknowledgment => owner::discard_acknowledgments,
            Self::OwnerOldBackup => owner::restore_backup,
            Self::OwnerReset => owner::erase_disk_and_reset,
            Self::OwnerDuplicate => owner::start_duplicate,
            Self::OwnerDishonest => owner::cycle_dishonest_behaviors,
            Self::OwnerFalseResults => owner_lies::double_results,
            Self::OwnerTwoRoots => owner_lies::sign_two_roots,
            Self::OwnerFalseRows => owner_lies::falsify_rows,
            Self::OwnerWithheldProofs => owner_lies::withhold_row_proofs,
            Self::ClientSuspend => client::suspend_session,
            Self::ClientKill => client::kill_calls,
            Self::CertifierKill => certifier::kill_two,
            Self::CertifierPause => certifier::pause_one,
            Self::CertifierEmptyDisk => certifier::erase_two_disks,
            Self::CertifierRestartAll => certifier::restart_all,
            Self::OwnerOneFalseRow => owner_lies::falsify_one_row,
            Self::OperatorRotateKey => operator::rotate_steward_key,
            Self::OperatorReplaceNode => operator::replace_leader,
            Self::OperatorRollingRestart => operator::restart_each_process,
        };
        procedure(injector)
    }
}
