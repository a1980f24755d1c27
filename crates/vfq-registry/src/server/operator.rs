//! The operator's side of disaster recovery.

use std::collections::BTreeSet;
use std::time::Duration;

use vfq_files::read_secret_key;
use vfq_net::{Endpoint, connect};

use super::peers::{MAX_HELLO_BYTES, PeerHandshake};
use crate::{RecoveryRefusal, RegistryConfig, RegistryError};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);

/// Tells the running node with `config` to recover without `missing_nodes`. That node passes the
/// command on to the others.
///
/// Entries that only the missing nodes hold are lost, and clients that saw them will report a
/// fork. The node refuses unless it needs an operator and exactly `missing_nodes` do not answer.
pub async fn force_recovery(
    config: &RegistryConfig,
    missing_nodes: BTreeSet<usize>,
) -> Result<(), RegistryError> {
    let key = read_secret_key(&config.secret_key_file)?;
    let endpoint =
        Endpoint { address: config.peer_listen_address.clone(), public_key: key.public_key() };
    let exchange = async {
        let (mut reader, mut writer) = connect(&endpoint, &key).await?.into_split();
        writer.write_message(&PeerHandshake::ForceRecovery { missing_nodes }).await?;
        let response = reader.read_message::<Result<(), RecoveryRefusal>>(MAX_HELLO_BYTES);
        Ok::<_, Box<dyn std::error::Error + Send + Sync>>(
            tokio::time::timeout(COMMAND_TIMEOUT, response).await??,
        )
    };
    match exchange.await {
        Ok(response) => response.map_err(RegistryError::RecoveryRefused),
        Err(error) => {
            Err(RegistryError::Unreachable { address: endpoint.address, reason: error.to_string() })
        }
    }
}
