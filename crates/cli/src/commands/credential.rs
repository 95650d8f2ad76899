//! `credential create`, `credential revoke` and `credential list`.

use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use clap::Subcommand;
use humantime::{format_rfc3339_seconds, parse_duration};
use pagegate_protocol::access::{CredentialEntry, HostIdentity, Label};
use pagegate_transport::expiry::{DEFAULT_LIFETIME_DAYS, MAX_LIFETIME_DAYS};
use serde_json::json;

use super::output::{print_line, print_text};
use crate::admin::AdminClient;
use crate::credentials::{self, CredentialOptions};

#[derive(Subcommand)]
pub enum CredentialCommand {
    /// Create a credential for hosts, in the namespace of --namespace
    ///
    /// Needs credentials/ca.key. A new namespace is created with its first credential.
    Create {
        /// The name of the credential in logs and in `credential revoke`
        id: Label,
        /// The directory for its cluster.toml and its key
        #[arg(long, value_name = "DIR")]
        output_dir: PathBuf,
        /// Permit only listings, exports and read-only opens
        #[arg(long)]
        read_only: bool,
        /// The lifetime of the certificate
        #[arg(long, value_name = "N", default_value_t = DEFAULT_LIFETIME_DAYS)]
        #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_LIFETIME_DAYS)))]
        days: u32,
    },
    /// Close the connections of a credential, and refuse it permanently
    ///
    /// The credential of `cluster init` and `cluster up` has the ID `host`. It can be repeated.
    Revoke {
        id: Label,
        /// Fail if a node has not confirmed the revocation within this time
        #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
        timeout: Duration,
    },
    /// Print the credentials of hosts: all, or those of --namespace
    List {
        #[arg(long)]
        json: bool,
    },
}

pub async fn run_credential_command(
    config_path: &Path,
    namespace: Option<&Label>,
    command: CredentialCommand,
) -> Result<()> {
    match command {
        CredentialCommand::Create { id, output_dir, read_only, days } => {
            let namespace = namespace.cloned().unwrap_or_else(Label::default_namespace);
            let message = format!("created credential {id} in namespace {namespace}");
            let lifetime = Duration::from_secs(24 * 3600) * days;
            let options = CredentialOptions { id, namespace, is_read_only: read_only, lifetime };
            let path = credentials::create_credential(config_path, options, &output_dir).await?;
            print_line(format_args!("{message}; hosts use it with {}", path.display()))
        }
        CredentialCommand::Revoke { id, timeout } => {
            let admin = AdminClient::from_file(config_path)?;
            credentials::revoke_credential(&admin, &id, timeout).await?;
            print_line(format_args!("credential {id} is revoked on every node"))
        }
        CredentialCommand::List { json } => {
            let mut entries = credentials::list_credentials(config_path).await?;
            entries.retain(|entry| namespace.is_none_or(|it| *it == entry.identity.namespace));
            match json {
                true => print_line(entries.iter().map(format_json).collect::<serde_json::Value>()),
                false => print_text(entries.iter().map(format_line).collect::<String>()),
            }
        }
    }
}

fn format_time(time_ms: u64) -> String {
    format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time_ms)).to_string()
}

/// The initial credential has no creation time.
fn format_creation_time(identity: &HostIdentity) -> Option<String> {
    (*identity != HostIdentity::initial()).then(|| format_time(identity.creation_time_ms))
}

fn format_json(
    CredentialEntry { identity, revocation_time_ms }: &CredentialEntry,
) -> serde_json::Value {
    json!({
        "id": identity.id,
        "namespace": identity.namespace,
        "read_only": identity.is_read_only,
        "revoked": revocation_time_ms.is_some(),
        "created_at": format_creation_time(identity),
        "revoked_at": revocation_time_ms.map(format_time),
    })
}

fn format_line(CredentialEntry { identity, revocation_time_ms }: &CredentialEntry) -> String {
    let HostIdentity { id, namespace, is_read_only, .. } = identity;
    let rights = if *is_read_only { "read-only" } else { "read-write" };
    let creation = format_creation_time(identity).unwrap_or("with the cluster".to_owned());
    let revocation = revocation_time_ms.map(|time| format!(", revoked {}", format_time(time)));
    let revocation = revocation.unwrap_or_default();
    format!("{id}: namespace {namespace}, {rights}, created {creation}{revocation}\n")
}
