//! `stripefold init`.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use stripefold_protocol::{ClusterId, Role};
use stripefold_rpc::pki::CertificateAuthority;

use crate::admin::certificates::issue_certificate;
use crate::config::{
    AUTHORITY_FILE_NAME, CLUSTER_FILE_NAME, ClusterFile, SettingOverride, get_credentials_path,
    get_role_name, sync_parent_directory,
};

#[derive(clap::Args)]
pub struct InitArguments {
    /// Directory to create the files in
    #[arg(long = "config-dir", value_name = "DIR")]
    #[arg(env = "STRIPEFOLD_CONFIG_DIR", default_value = "/etc/stripefold")]
    config_directory: PathBuf,
    /// Addresses of the founding metadata nodes, separated by commas
    #[arg(long = "metadata", value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    metadata_addresses: Vec<String>,
    /// Change a setting, such as erasure_code=8+3
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<SettingOverride>,
}

impl InitArguments {
    pub fn run(self) -> Result<()> {
        let directory = &self.config_directory;
        let cluster_id = create_cluster(directory, self.metadata_addresses, &self.overrides)?;
        print_line!(
            "Created cluster {cluster_id} in {}:\n  \
             cluster.toml  copy to every machine\n  \
             node.pem      copy to metadata and storage nodes, or issue a certificate for each\n  \
             client.pem    copy to machines that mount the file system\n  \
             admin.pem     for `stripefold admin`\n  \
             ca.pem        issues further certificates; keep it private",
            directory.display()
        );
        Ok(())
    }
}

/// Never overwrites a file.
pub fn create_cluster(
    directory: &Path,
    metadata_addresses: Vec<String>,
    overrides: &[SettingOverride],
) -> Result<ClusterId> {
    let cluster_id = ClusterId(rand::random());
    let settings = toml::Table::new();
    let mut file = ClusterFile { cluster_id: cluster_id.to_string(), metadata_addresses, settings };
    file.apply_overrides(overrides);
    file.to_config()?;

    let path = directory.join(CLUSTER_FILE_NAME);
    ensure!(!path.exists(), "{} already exists; choose another --config-dir", path.display());
    create_durable_directory(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let authority = CertificateAuthority::generate(cluster_id)?;
    write_private_file(&directory.join(AUTHORITY_FILE_NAME), &authority.to_pem())?;
    for &role in Role::ANY {
        let output = get_credentials_path(directory, role);
        issue_certificate(directory, get_role_name(role), role, &output)?;
    }
    file.write(&path)?;
    Ok(cluster_id)
}

fn create_durable_directory(directory: &Path) -> std::io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let new_paths = Vec::from_iter(directory.ancestors().take_while(|path| !path.exists()));
    fs::create_dir_all(&directory)?;
    new_paths.into_iter().try_for_each(sync_parent_directory)
}

/// Creates a file that only its owner can read. Fails if it exists.
pub fn write_private_file(path: &Path, contents: &str) -> Result<()> {
    let write = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(contents.as_bytes())?;
        file.sync_all()?;
        sync_parent_directory(path)
    };
    write().with_context(|| format!("cannot create {}", path.display()))
}
