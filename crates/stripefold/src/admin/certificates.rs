//! The commands that use `ca.pem`: they issue and renew certificates, and rotate the authority.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use stripefold_protocol::{FileKind, InodeId, Role, Scope};
use stripefold_rpc::pki::{CertificateAuthority, RotationStep, generate_certificate_id};

use super::certificate_index::{INDEX_FILE_NAME, IndexEntry, Terms, append_to_index, read_index};
use super::certificate_renewal::renew_certificates;
use super::inspect::resolve_path;
use super::reader::ClusterReader;
use crate::config::{AUTHORITY_FILE_NAME, ClusterOptions, read_credentials, read_text};
use crate::init::write_private_file;
use crate::status::format_lowercase;

const DEFAULT_VALIDITY: &str = "5years";
const MAX_VALIDITY: Duration = Duration::from_hours(24 * 36_525);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum RoleArgument {
    Client,
    Node,
    Admin,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum StepArgument {
    /// Trust a new key too
    Add,
    /// Sign with the new key
    Switch,
    /// Stop trusting the old key
    Retire,
}

#[derive(clap::Subcommand)]
pub enum CertificateCommand {
    /// Create a credential file; needs ca.pem in the configuration directory
    IssueCertificate(IssueArguments),
    /// Create new credential files with the same ids and scopes; processes load them without a restart
    RenewCertificates {
        /// Ids or names from certificates.txt [default: all that have not expired]
        certificates: Vec<String>,
        /// Receives a NAME.pem for each
        #[arg(long = "output-dir", value_name = "DIR")]
        output_directory: PathBuf,
        /// Time until expiry [default: keep each expiry time]
        #[arg(long = "valid-for", value_name = "DURATION", value_parser = parse_expiry_time)]
        expiry_time: Option<SystemTime>,
    },
    /// Replace the key in ca.pem; renew and install all certificates after each step
    RotateAuthority {
        #[arg(ignore_case = true)]
        step: StepArgument,
    },
}

#[derive(clap::Args)]
pub struct IssueArguments {
    /// Describes the holder, such as a host name
    name: String,
    #[arg(long, default_value = "client", ignore_case = true)]
    role: RoleArgument,
    /// The file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Time until expiry
    #[arg(long = "valid-for", value_name = "DURATION", value_parser = parse_expiry_time)]
    #[arg(default_value = DEFAULT_VALIDITY)]
    expiry_time: SystemTime,
    /// Restrict a client to this directory: a path on a mount, or an absolute one in the file system
    #[arg(long, value_name = "PATH")]
    subtree: Option<PathBuf>,
    /// Let a client change nothing
    #[arg(long = "read-only")]
    is_read_only: bool,
    /// Deny a client the rights of user 0 and group 0
    #[arg(long = "squash-root")]
    is_root_squashed: bool,
}

fn parse_expiry_time(text: &str) -> Result<SystemTime> {
    let validity = humantime::parse_duration(text)?;
    ensure!((Duration::from_secs(1)..=MAX_VALIDITY).contains(&validity), "expected 1s to 100years");
    Ok(SystemTime::now() + validity)
}

impl CertificateCommand {
    pub fn run(self, options: &ClusterOptions) -> Result<()> {
        match self {
            Self::IssueCertificate(arguments) => arguments.run(options),
            Self::RenewCertificates { certificates, output_directory, expiry_time } => {
                renew_certificates(options, &certificates, &output_directory, expiry_time)
            }
            Self::RotateAuthority { step } => rotate_authority(options, step),
        }
    }
}

impl IssueArguments {
    fn run(self, options: &ClusterOptions) -> Result<()> {
        let Self { name, output, expiry_time, subtree, is_read_only, is_root_squashed, .. } = self;
        let role = match self.role {
            RoleArgument::Client => Role::Client,
            RoleArgument::Node => Role::Node,
            RoleArgument::Admin => Role::Admin,
        };
        ensure!(
            role == Role::Client || !(subtree.is_some() || is_read_only || is_root_squashed),
            "--subtree, --read-only and --squash-root need --role client"
        );
        let root =
            subtree.as_ref().map_or(Ok(InodeId::ROOT), |path| find_directory(options, path))?;
        let terms = Terms {
            scope: Scope { root, is_read_only, is_root_squashed },
            subtree: subtree.map(|path| path.to_string_lossy().into_owned()),
            expiry_time: Some(expiry_time),
        };
        let id = issue_with_terms(&options.config_directory, &name, role, terms, &output)?;
        print_line!("Issued certificate {id:016x} in {}", output.display());
        Ok(())
    }
}

fn find_directory(options: &ClusterOptions, path: &Path) -> Result<InodeId> {
    let inode = options.run_with_client(Role::ADMIN, async |cluster| {
        resolve_path(&ClusterReader::new(&cluster, false), path, false).await
    });
    let inode = inode.with_context(|| format!("cannot find --subtree {path:?}"))?;
    ensure!(inode.kind == FileKind::Directory, "--subtree {path:?} is not a directory");
    Ok(inode.id)
}

/// Creates the unrestricted credential file `output` and returns the certificate's id.
pub fn issue_certificate(
    config_directory: &Path,
    name: &str,
    role: Role,
    output: &Path,
) -> Result<u64> {
    let terms =
        Terms { expiry_time: Some(parse_expiry_time(DEFAULT_VALIDITY)?), ..Terms::default() };
    issue_with_terms(config_directory, name, role, terms, output)
}

fn issue_with_terms(
    config_directory: &Path,
    name: &str,
    role: Role,
    terms: Terms,
    output: &Path,
) -> Result<u64> {
    let is_valid = (1..=255).contains(&name.len()) && !name.contains(char::is_control);
    ensure!(is_valid, "name {name:?} must have 1 to 255 bytes and no control characters");
    let entry = IndexEntry { id: generate_certificate_id(), role, name: name.to_owned(), terms };
    let authority = read_authority(config_directory)?;
    let credentials =
        authority.sign_identity(entry.get_identity(), name, entry.terms.expiry_time)?;
    write_private_file(output, credentials.get_pem())?;
    // A rotation would miss an unlisted certificate.
    append_to_index(config_directory, &[entry]).inspect_err(|_| drop(fs::remove_file(output)))?;
    Ok(credentials.get_identity().certificate_id)
}

pub(super) fn read_authority(config_directory: &Path) -> Result<CertificateAuthority> {
    let path = config_directory.join(AUTHORITY_FILE_NAME);
    CertificateAuthority::from_pem(&read_text(&path)?)
        .with_context(|| format!("{} is not a certificate authority", path.display()))
}

fn rotate_authority(options: &ClusterOptions, step: StepArgument) -> Result<()> {
    let step = match step {
        StepArgument::Add => RotationStep::Add,
        StepArgument::Switch => RotationStep::Switch,
        StepArgument::Retire => RotationStep::Retire,
    };
    let mut authority = read_authority(&options.config_directory)?;
    let next_step = authority.get_next_step();
    ensure!(
        step == next_step,
        "the next step of the rotation is `{}`",
        format_lowercase(next_step)
    );
    let installed_hash = options.load_credentials(Role::ADMIN)?.get_status().authority_hash;
    ensure!(
        installed_hash == authority.issue(Role::Admin, "comparison")?.get_status().authority_hash,
        "the admin credentials predate the previous step; run `admin renew-certificates` and \
         install every file first"
    );
    authority.apply_next_step(options.load_config()?.cluster_id)?;
    replace_private_file(&options.config_directory, AUTHORITY_FILE_NAME, &authority.to_pem())?;
    print_line!(
        "Changed {AUTHORITY_FILE_NAME}; run `admin renew-certificates` and install every file"
    );
    Ok(())
}

pub(super) fn replace_private_file(
    directory: &Path,
    file_name: &str,
    contents: &str,
) -> Result<()> {
    let path = directory.join(file_name);
    let replace = || {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(contents.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        fs::File::open(directory)?.sync_all()
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}

fn parse_id(text: &str) -> Option<u64> {
    u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16)
}

pub(super) fn find_entry<'a>(
    index: &'a [IndexEntry],
    text: &str,
) -> Result<Option<&'a IndexEntry>> {
    let id = parse_id(text);
    let mut matches =
        index.iter().filter(|entry| id == Some(entry.id) || entry.name.eq_ignore_ascii_case(text));
    match (matches.next(), matches.next()) {
        (entry, None) => Ok(entry),
        _ => bail!("several certificates are named {text:?}; use an id from {INDEX_FILE_NAME}"),
    }
}

/// Resolves an id, a name or a credential file. The role is `None` for an id that is not listed.
pub fn find_certificate(options: &ClusterOptions, text: &str) -> Result<(u64, Option<Role>)> {
    let index = read_index(&options.config_directory)?;
    let identity = match (find_entry(&index, text)?, parse_id(text)) {
        (Some(entry), _) => entry.get_identity(),
        (None, Some(id)) => return Ok((id, None)),
        (None, None) => {
            let index_path = options.config_directory.join(INDEX_FILE_NAME);
            let credentials = read_credentials(Path::new(text)).with_context(|| {
                format!("expected an id, a name from {}, or a file", index_path.display())
            })?;
            ensure!(
                credentials.has_same_authority(&options.load_credentials(Role::ADMIN)?),
                "{text} holds a certificate of another cluster"
            );
            credentials.get_identity()
        }
    };
    Ok((identity.certificate_id, Some(identity.role)))
}
