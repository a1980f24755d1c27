//! Loses each kind of write with a majority of the registry, follows `docs/runbook.md`, and
//! compares the network with a model. `VFQ_LOST_WRITES_SEED` selects other pairs and orders.

use std::fs;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use vfq_client::{ClientConfig, Session};
use vfq_core::entry::{Action, OwnerRestoration, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::OwnerId;
use vfq_files::read_secret_key;

use crate::deployment::{COORDINATORS, Deployment, STEWARD};
use crate::harness::wait_until;

/// An owner that is enrolled and never runs.
const SUSPECT: OwnerId = OwnerId(1);
const TOTALS_SQL: &str = "SELECT COUNT(*), SUM(dispense_amount) FROM records WHERE owner_id <> 1";

#[derive(Debug, Clone, Copy)]
enum WriteKind {
    Load,
    Announcement,
    AttributeRetirement,
    RetractionQuota,
    Reset,
    LoweredMaxRows,
    OwnerEnrollment,
    OwnerRotation,
    Revocation,
    Suspension,
    /// With the enrollment of an auditor, which depends on it.
    Upgrade,
}

const KINDS: [WriteKind; 10] = [
    WriteKind::Load,
    WriteKind::Announcement,
    WriteKind::AttributeRetirement,
    WriteKind::RetractionQuota,
    WriteKind::Reset,
    WriteKind::LoweredMaxRows,
    WriteKind::OwnerEnrollment,
    WriteKind::OwnerRotation,
    WriteKind::Revocation,
    WriteKind::Suspension,
];

struct Row {
    owner: String,
    /// Differs between rows, and is also the value of `attribute`.
    amount: u64,
    attribute: Option<String>,
}

struct Scenario {
    deployment: Deployment,
    /// Makes each name and amount unique.
    counter: u64,
    rows: Vec<Row>,
    /// The attributes of `clinic` that are not retired.
    attributes: Vec<String>,
    analysts: Vec<String>,
    revoked_analysts: Vec<String>,
    saved_answers: Vec<String>,
}

impl Scenario {
    fn start(format_version: FormatVersion) -> Self {
        let mut deployment = Deployment::start(format_version);
        deployment.enroll_party("owner", "suspect");
        let mut scenario = Self {
            deployment,
            counter: 0,
            rows: Vec::new(),
            attributes: Vec::new(),
            analysts: Vec::new(),
            revoked_analysts: Vec::new(),
            saved_answers: Vec::new(),
        };
        if format_version == FormatVersion::CURRENT {
            scenario.load_row("clinic", None);
        }
        scenario
    }

    fn create_name(&mut self, prefix: &str) -> String {
        self.counter += 1;
        format!("{prefix}{}", self.counter)
    }

    fn load_row(&mut self, owner: &str, attribute: Option<String>) {
        self.counter += 1;
        let amount = self.counter;
        let text = match &attribute {
            Some(name) => format!("dispense_amount,{name}\n{amount},{amount}\n"),
            None => format!("dispense_amount\n{amount}\n"),
        };
        self.deployment.ingest_text(owner, &text);
        self.rows.push(Row { owner: owner.to_owned(), amount, attribute });
    }

    /// Takes back all rows of `clinic`, and loads one other.
    fn reset_clinic(&mut self) {
        self.deployment.kill_server("clinic");
        fs::remove_dir_all(self.deployment.get_path("clinic/data")).unwrap();
        self.deployment.repeat_command(&format!("owner reset {STEWARD} 0"));
        self.deployment.join_and_start(&["clinic"]);
        self.rows.retain(|row| row.owner != "clinic");
        self.load_row("clinic", None);
        self.deployment
            .run_command("owner accept-backup --config clinic/owner.toml")
            .assert_success();
    }

    fn set_max_rows(&self, max_rows: usize) {
        let roster = fs::read_to_string(self.deployment.get_path("clinic.csv")).unwrap();
        let key = roster.split([',', '\n']).find(|field| field.len() == 64).unwrap();
        let header = "role,name,public_key,kind,region,max_rows";
        let roster = format!("{header}\nowner,clinic,{key},clinic,west,{max_rows}\n");
        fs::write(self.deployment.get_path("limit.csv"), roster).unwrap();
        self.deployment.repeat_command(&format!("steward enroll {STEWARD} limit.csv"));
    }

    /// Logs the entry that suspends an owner without evidence.
    fn suspend_suspect(&self) {
        let config = ClientConfig::read(&self.deployment.get_path("steward/steward.toml")).unwrap();
        let submit_suspension = async || {
            let session = Session::connect(&config).await?;
            let state = session.sync().await?;
            let mut lost = OwnerRestoration::from(state.get_owner(SUSPECT).unwrap());
            lost.suspended_reset_counts.push(lost.reset_count);
            let key = read_secret_key(&config.key_file).unwrap();
            let write = Write::sign_request(Action::RestoreOwner(lost), state.catalog(), &key);
            session.submit(write).await
        };
        let runtime = tokio::runtime::Runtime::new().unwrap();
        wait_until("the owner is suspended", || runtime.block_on(submit_suspension()).is_ok());
    }

    /// Makes the writes that `kind` changes, which the disaster does not lose.
    fn prepare_write(&mut self, kind: WriteKind) {
        match kind {
            WriteKind::AttributeRetirement => self.make_write(WriteKind::Announcement),
            WriteKind::LoweredMaxRows => {
                let text = String::from_iter((1..=20).map(|_| "0\n"));
                self.deployment.ingest_text("clinic", &format!("dispense_amount\n{text}"));
                let build_row = |_| Row { owner: "clinic".into(), amount: 0, attribute: None };
                self.rows.extend((1..=20).map(build_row));
            }
            WriteKind::Revocation => {
                let name = self.create_name("analyst");
                self.deployment.enroll_party("analyst", &name);
                self.analysts.push(name);
            }
            WriteKind::Suspension => {
                self.deployment.repeat_command(&format!("owner reset {STEWARD} {SUSPECT}"));
            }
            _ => {}
        }
    }

    fn make_write(&mut self, kind: WriteKind) {
        match kind {
            WriteKind::Load => self.load_row("clinic", None),
            WriteKind::Announcement => {
                self.load_row("clinic", None);
                let name = self.create_name("score");
                self.deployment.repeat_command(&format!(
                    "owner announce --config clinic/owner.toml {name} --type integer --min 0 --max 9999"
                ));
                self.load_row("clinic", Some(name.clone()));
                self.attributes.push(name);
            }
            WriteKind::AttributeRetirement => {
                let name = self.attributes.pop().unwrap();
                self.deployment.repeat_command(&format!("steward retire {STEWARD} {name}"));
            }
            WriteKind::RetractionQuota => {
                let row_count = self.create_name("100");
                let command = format!("steward set-retraction-quota {STEWARD} 0 {row_count}");
                self.deployment.repeat_command(&command);
            }
            WriteKind::Reset => (0..2).for_each(|_| self.reset_clinic()),
            WriteKind::LoweredMaxRows => {
                self.reset_clinic();
                self.set_max_rows(19);
            }
            WriteKind::OwnerEnrollment => {
                let name = self.create_name("owner");
                self.deployment.enroll_party("owner", &name);
                self.deployment.join_and_start(&[&name]);
                self.load_row(&name, None);
            }
            WriteKind::OwnerRotation => {
                self.deployment.write_roster("clinic", "party rotate-key --dir clinic");
                self.deployment.repeat_command(&format!("steward rotate {STEWARD} clinic.csv"));
                self.deployment.kill_server("clinic");
                self.deployment.join_and_start(&["clinic"]);
                self.load_row("clinic", None);
            }
            WriteKind::Revocation => {
                let name = self.analysts.pop().unwrap();
                self.deployment.repeat_command(&format!("steward revoke {STEWARD} {name}"));
                self.revoked_analysts.push(name);
            }
            WriteKind::Suspension => self.suspend_suspect(),
            WriteKind::Upgrade => {
                self.deployment.repeat_command(&format!("steward upgrade {STEWARD}"));
                self.deployment.enroll_party("auditor", "auditor");
            }
        }
    }

    /// Returns what must be equal before and after the disaster: every record of the state.
    fn describe_state(&self) -> impl PartialEq + std::fmt::Debug + use<> {
        let config = ClientConfig::read(&self.deployment.get_path("alice/analyst.toml")).unwrap();
        let (runtime, mut state) = (tokio::runtime::Runtime::new().unwrap(), None);
        wait_until("a sync succeeds", || {
            state = runtime.block_on(async { Session::connect(&config).await?.sync().await }).ok();
            state.is_some()
        });
        let state = state.unwrap();
        let (owners, members) = (state.owners().cloned(), state.members().cloned());
        (Vec::from_iter(owners), Vec::from_iter(members), state.catalog().attributes().to_vec())
    }

    /// Checks the first answer that claims to be complete, and saves it.
    fn check_answers(&mut self) {
        let name = self.create_name("answer");
        let sum: u64 = self.rows.iter().map(|row| row.amount).sum();
        let expected = json!([[self.rows.len(), format!("{sum}.00")]]);
        assert_eq!(self.deployment.query_rows(&format!("--save {name}"), TOTALS_SQL), expected);
        self.saved_answers.push(name);
        for name in &self.attributes {
            let row = self.rows.iter().find(|row| row.attribute.as_ref() == Some(name));
            let sql = format!("SELECT SUM({name}) FROM records WHERE owner_id = 0");
            assert_eq!(self.deployment.query_rows("", &sql), json!([[row.map(|row| row.amount)]]));
        }
    }

    fn lose_writes(&mut self, kinds: &[WriteKind]) {
        eprintln!("losing {kinds:?}");
        kinds.iter().for_each(|&kind| self.prepare_write(kind));
        self.deployment.wait_until_all_nodes_are_current();
        self.deployment.kill_server("r0");
        kinds.iter().for_each(|&kind| self.make_write(kind));
        self.check_answers();
        let expected_state = self.describe_state();
        self.deployment.replace_lost_majority();

        let report = self.deployment.recover_network();
        eprintln!("{report}");
        self.check_answers();
        assert_eq!(self.describe_state(), expected_state);
        COORDINATORS.iter().for_each(|name| self.deployment.wait_until_ready(name));
        for name in &self.revoked_analysts {
            let command = format!("query --config {name}/analyst.toml");
            let mut exit_code = Some(5);
            wait_until("the coordinators answer", || {
                exit_code = self.deployment.run_with(&command, &[TOTALS_SQL]).exit_code;
                exit_code != Some(5)
            });
            assert_eq!(exit_code, Some(1), "{name} is revoked");
        }
        self.set_max_rows(1_000);
    }

    fn check_history(mut self) {
        self.load_row("clinic", None);
        self.check_answers();
        for name in &self.saved_answers {
            let output =
                self.deployment.run_command(&format!("verify --trust alice/trust.toml {name}"));
            output.assert_success();
        }
        let urls = self.deployment.format_log_urls();
        self.deployment.repeat_command(&format!("monitor --trust alice/trust.toml {urls}"));
    }
}

/// Loses the shuffled [`KINDS`] in one disaster for each `group_size` of them.
fn lose_groups(group_size: usize) {
    let seed = std::env::var("VFQ_LOST_WRITES_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut kinds = KINDS;
    kinds.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
    let mut scenario = Scenario::start(FormatVersion::CURRENT);
    kinds.chunks(group_size).for_each(|group| scenario.lose_writes(group));
    scenario.check_history();
}

#[test]
fn recovers_each_kind_of_write_alone() {
    lose_groups(1);
}

#[test]
fn recovers_pairs_of_writes() {
    lose_groups(2);
}

#[test]
fn recovers_all_kinds_of_writes_at_once() {
    lose_groups(KINDS.len());
}

#[test]
fn recovers_the_upgrade_with_the_writes_that_depend_on_it() {
    let mut scenario = Scenario::start(FormatVersion::V1);
    let kinds = [WriteKind::Upgrade, WriteKind::Announcement, WriteKind::Suspension];
    scenario.lose_writes(&kinds);
    scenario.check_history();
}
