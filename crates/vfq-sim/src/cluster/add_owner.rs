//! Enrolls a standalone owner in a running cluster.

use anyhow::{Context, ensure};
use vfq_admin::{Party, PartyRole};
use vfq_core::ids::OwnerId;
use vfq_files::{read_secret_key, write_toml};
use vfq_owner::OwnerConfig;

use super::create::METRICS_ADDRESS;
use super::directory::{
    ClusterDirectory, ProcessKind, ProcessSpec, get_relative_data_directory, get_relative_key_file,
};

const MAX_NAME_BYTES: usize = 64;

impl ClusterDirectory {
    /// Checks that `name` can name a new process and its files.
    pub fn check_new_name(&self, name: &str) -> anyhow::Result<()> {
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        ensure!(
            (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_name_byte),
            "the name {name:?} must have 1 to {MAX_NAME_BYTES} letters, digits, hyphens and \
             underscores"
        );
        let is_unused = self.find_process(name).is_err() && !self.get_config_file(name).exists();
        ensure!(is_unused, "the name {name:?} is already used in {}", self.path.display());
        Ok(())
    }

    /// Enrolls an empty owner with the next identifier and writes `NAME.toml`. It starts nothing.
    pub async fn add_owner(
        &mut self,
        name: &str,
        kind: &str,
        region: &str,
    ) -> anyhow::Result<OwnerId> {
        self.check_new_name(name)?;
        let steward = self.connect_steward().await?;
        // An interrupted call may already have stored the key and enrolled it.
        let key_file = get_relative_key_file(name);
        let public_key = match read_secret_key(&self.path.join(&key_file)) {
            Err(error) if error.is_not_found() => self.generate_key(name)?.public_key(),
            result => result?.public_key(),
        };
        let role = PartyRole::Owner { kind: kind.into(), region: region.into(), max_rows: None };
        let row = Party { name: name.into(), public_key, role }.into();
        let changes = steward.network().membership.plan_enrollments(&[row])?;
        let network = steward.apply_changes(&changes).await?;
        let owner =
            OwnerId(network.membership.find_key(&public_key).context("the key was replaced")?.id);
        let config = OwnerConfig {
            key_file,
            row_secret_file: None,
            data_directory: get_relative_data_directory(name),
            metrics_listen_address: Some(METRICS_ADDRESS.into()),
            ..network.build_owner_config(owner)
        };
        write_toml(&self.get_config_file(name), &config)?;
        let process = ProcessSpec {
            name: name.into(),
            host: None,
            kind: ProcessKind::StandaloneOwner { owner },
        };
        self.update_manifest(|manifest| manifest.processes.push(process))?;
        Ok(owner)
    }
}
