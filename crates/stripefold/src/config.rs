//! The configuration directory: `cluster.toml` and credential files.

use std::fs;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::select_ok;
use humantime::parse_duration;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stripefold_platform::{Network, Runtime};
use stripefold_protocol::{Address, ClusterConfig, ClusterId, Role, Settings};
use stripefold_rpc::pki::Credentials;
use stripefold_rpc::{ClusterClient, TlsNetwork};
use toml::{Table, Value};

pub const CLUSTER_FILE_NAME: &str = "cluster.toml";
pub const AUTHORITY_FILE_NAME: &str = "ca.pem";
const MAX_FILE_LENGTH: u64 = 1 << 20;

pub fn get_role_name(role: Role) -> &'static str {
    match role {
        Role::Node => "node",
        Role::Admin => "admin",
        Role::Client => "client",
    }
}

pub fn get_credentials_path(config_directory: &Path, role: Role) -> PathBuf {
    config_directory.join(get_role_name(role)).with_extension("pem")
}

#[derive(Clone, clap::Args)]
pub struct ClusterOptions {
    /// Directory that holds cluster.toml and the credential files
    #[arg(long = "config-dir", value_name = "DIR", global = true)]
    #[arg(env = "STRIPEFOLD_CONFIG_DIR", default_value = "/etc/stripefold")]
    pub config_directory: PathBuf,
    /// Credential file [default: node.pem, client.pem or admin.pem in the configuration directory]
    #[arg(long, value_name = "FILE", global = true)]
    pub credentials: Option<PathBuf>,
}

impl ClusterOptions {
    pub fn load_config(&self) -> Result<ClusterConfig> {
        let path = self.config_directory.join(CLUSTER_FILE_NAME);
        ensure!(
            path.exists(),
            "{} does not exist; pass --config-dir, or create a cluster with `stripefold init`",
            path.display()
        );
        ClusterFile::read(&path)?.to_config().with_context(|| path.display().to_string())
    }

    /// Uses the first of `roles` whose credential file exists.
    pub fn find_credentials_path(&self, roles: &[Role]) -> PathBuf {
        let get_path = |role: &Role| get_credentials_path(&self.config_directory, *role);
        let path = self.credentials.clone();
        let path = path.or_else(|| roles.iter().map(get_path).find(|path| path.exists()));
        path.unwrap_or_else(|| get_path(&roles[0]))
    }

    pub fn load_credentials(&self, roles: &[Role]) -> Result<Credentials> {
        let path = self.find_credentials_path(roles);
        let credentials = read_credentials(&path)?;
        ensure!(
            !credentials.get_status().remaining_validity.is_zero(),
            "{} expired at {}; see `stripefold admin renew-certificates`",
            path.display(),
            humantime::format_rfc3339_seconds(credentials.get_expiry_time())
        );
        let role = credentials.get_identity().role;
        ensure!(
            roles.contains(&role),
            "{} has role {}, but this command needs role {}",
            path.display(),
            get_role_name(role),
            get_role_name(roles[0])
        );
        Ok(credentials)
    }

    pub fn create_network(&self, roles: &[Role]) -> Result<Arc<dyn Network>> {
        Ok(TlsNetwork::create(&self.load_credentials(roles)?)?)
    }

    /// Runs `task` with a client of the cluster. Must not be called within a Tokio runtime.
    pub fn run_with_client<T>(
        &self,
        roles: &[Role],
        task: impl AsyncFnOnce(ClusterClient) -> Result<T>,
    ) -> Result<T> {
        self.run_in_runtime(tokio::runtime::Builder::new_current_thread(), roles, task)
    }

    /// Connections and spawned tasks get one thread per core.
    pub fn run_with_parallel_client<T>(
        &self,
        roles: &[Role],
        task: impl AsyncFnOnce(ClusterClient) -> Result<T>,
    ) -> Result<T> {
        self.run_in_runtime(tokio::runtime::Builder::new_multi_thread(), roles, task)
    }

    fn run_in_runtime<T>(
        &self,
        mut builder: tokio::runtime::Builder,
        roles: &[Role],
        task: impl AsyncFnOnce(ClusterClient) -> Result<T>,
    ) -> Result<T> {
        let (config, network) = (self.load_config()?, self.create_reloading_network(roles)?);
        let tokio = builder.enable_all().build()?;
        let runtime = Runtime::from_tokio(tokio.handle().clone());
        let result = tokio.block_on(async {
            // A slow resolver must not use up the timeout of the first request.
            let addresses = config.metadata_addresses.iter();
            drop(select_ok(addresses.map(|address| network.resolve_address(address))).await);
            task(ClusterClient::new(runtime, network, config)).await
        });
        tokio.shutdown_background();
        result
    }
}

pub fn read_credentials(path: &Path) -> Result<Credentials> {
    Credentials::from_pem(&read_text(path)?)
        .with_context(|| format!("{} is not a credential file", path.display()))
}

pub fn read_text(path: &Path) -> Result<String> {
    let read = || {
        let text =
            std::io::read_to_string(std::io::Read::take(fs::File::open(path)?, MAX_FILE_LENGTH))?;
        ensure!((text.len() as u64) < MAX_FILE_LENGTH, "the limit is {MAX_FILE_LENGTH} bytes");
        Ok(text.trim_start_matches('\u{feff}').to_owned())
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// Keys are compared without regard to letter case, and `-` equals `_`.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = read_text(path)?;
    let parse = || anyhow::Ok(normalize_keys(text.parse()?)?.try_into()?);
    parse().with_context(|| path.display().to_string())
}

/// Like [`read_toml`], but a syntax error does not quote its line, which can hold a secret.
pub fn read_secret_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = read_text(path)?;
    let describe_error = |error: toml::de::Error| {
        let preceding = text.bytes().take(error.span().map_or(0, |span| span.start));
        anyhow!("line {}: {}", preceding.filter(|byte| *byte == b'\n').count() + 1, error.message())
    };
    let parse = || anyhow::Ok(normalize_keys(text.parse().map_err(describe_error)?)?.try_into()?);
    parse().with_context(|| path.display().to_string())
}

fn normalize_value(value: Value) -> Result<Value> {
    Ok(match value {
        Value::Table(table) => Value::Table(normalize_keys(table)?),
        Value::Array(items) => {
            Value::Array(items.into_iter().map(normalize_value).collect::<Result<_>>()?)
        }
        value => value,
    })
}

fn normalize_key(key: &str) -> String {
    key.trim().to_lowercase().replace('-', "_")
}

fn normalize_keys(table: Table) -> Result<Table> {
    let mut normalized = Table::new();
    for (key, value) in table {
        let previous = normalized.insert(normalize_key(&key), normalize_value(value)?);
        ensure!(previous.is_none(), "key {:?} appears twice", normalize_key(&key));
    }
    Ok(normalized)
}

/// Host names are case-insensitive, but nodes compare addresses as text.
pub fn parse_address(text: &str) -> Result<Address> {
    let is_valid = text.trim().rsplit_once(':').is_some_and(|(host, port)| {
        let is_host_character = |c: char| c.is_ascii_alphanumeric() || ".-_:[]%".contains(c);
        !host.is_empty()
            && host.chars().all(is_host_character)
            && port.parse::<u16>().is_ok_and(|port| port != 0)
    });
    ensure!(is_valid, "address {text:?} must be HOST:PORT");
    Ok(text.trim().to_lowercase().into())
}

/// A cluster file of release 0.4.0 can have it, so it is ignored there.
const REMOVED_SETTING: &str = "unowned_write_back";

/// The argument of `--set`.
#[derive(Clone, Debug)]
pub struct SettingOverride {
    key: String,
    value: Value,
}

impl FromStr for SettingOverride {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
        let key = normalize_key(key);
        let value = parse_setting(&key, &value.into()).map_err(|error| format!("{error:#}"))?;
        Ok(Self { key, value })
    }
}

/// Returns `value` in the form that [`Settings`] accepts for `key`.
fn parse_setting(key: &str, value: &Value) -> Result<Value> {
    ensure!(
        key != REMOVED_SETTING,
        "setting {key} no longer exists; use `stripefold policy set DIR --own-children`"
    );
    let check = |value: Value| {
        let table = Table::from_iter([(key.to_owned(), value.clone())]);
        table.try_into::<Settings>().map(|_| value)
    };
    let result = match value.as_str().map(str::trim) {
        Some(text) => {
            let lowercase = text.to_lowercase();
            // `humantime` reads `M` as a month and `m` as a minute.
            let is_ambiguous = check("1s".into()).is_ok()
                && parse_duration(text).is_ok_and(|time| parse_duration(&lowercase) != Ok(time));
            ensure!(
                !is_ambiguous,
                "setting {key} is {value}: `M` is ambiguous, use `min` or `days`"
            );
            // A path keeps its letter case.
            let result = check(text.into()).or_else(|_| check(lowercase.as_str().into()));
            result.or_else(|error| {
                lowercase.parse().ok().and_then(|typed| check(typed).ok()).ok_or(error)
            })
        }
        None => check(value.clone()),
    };
    result.map_err(|error| match error.message().strip_prefix("unknown field") {
        Some(rest) => anyhow!("unknown setting{rest}"),
        None => anyhow!("setting {key} is {value}: {}", error.message()),
    })
}

/// The contents of `cluster.toml`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    pub cluster_id: String,
    pub metadata_addresses: Vec<String>,
    #[serde(default)]
    pub settings: Table,
}

impl ClusterFile {
    pub fn read(path: &Path) -> Result<Self> {
        read_toml(path)
    }

    pub fn apply_overrides(&mut self, overrides: &[SettingOverride]) {
        self.settings.extend(overrides.iter().map(|item| (item.key.clone(), item.value.clone())));
    }

    pub fn to_config(&self) -> Result<ClusterConfig> {
        let id = self.cluster_id.trim();
        let cluster_id = u64::from_str_radix(id, 16).ok().filter(|_| id.len() == 16);
        let cluster_id = cluster_id
            .with_context(|| format!("cluster_id {id:?} must be 16 hexadecimal digits"))?;

        let mut metadata_addresses = Vec::new();
        for text in &self.metadata_addresses {
            let address = parse_address(text).context("metadata_addresses")?;
            ensure!(
                !metadata_addresses.contains(&address),
                "metadata address {address} is repeated"
            );
            metadata_addresses.push(address);
        }
        ensure!(!metadata_addresses.is_empty(), "metadata_addresses is empty");

        let settings = self.settings.iter().filter(|(key, _)| *key != REMOVED_SETTING);
        let settings = settings.map(|(key, value)| Ok((key.clone(), parse_setting(key, value)?)));
        let settings: Settings = settings.collect::<Result<Table>>()?.try_into()?;
        settings.validate().map_err(anyhow::Error::msg)?;
        Ok(ClusterConfig { cluster_id: ClusterId(cluster_id), metadata_addresses, settings })
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        write_atomically(path, toml::to_string(self)?.as_bytes())
    }
}

pub fn write_atomically(path: &Path, contents: &[u8]) -> Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    let write = || {
        fs::write(&temporary_path, contents)?;
        fs::File::open(&temporary_path)?.sync_all()?;
        fs::rename(&temporary_path, path)?;
        sync_parent_directory(path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Makes the name of `path` durable.
pub fn sync_parent_directory(path: &Path) -> std::io::Result<()> {
    fs::File::open(path.with_file_name("."))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN_FILE: &str = "cluster_id = \"00000000000000ab\"\n\
        metadata_addresses = [\"meta1:7400\"]\n\
        [settings]\n\
        node_out_timeout = \"120s\"\n\
        segment_size = \"8MiB\"\n\
        shard_count = 4\n";

    fn load_text(text: &str) -> Result<String> {
        let file = tempfile::NamedTempFile::new()?;
        fs::write(&file, text)?;
        Ok(format!("{:?}", ClusterFile::read(file.path())?.to_config()?))
    }

    #[test]
    fn spelling_variants_give_the_same_configuration() {
        let expected = load_text(CLEAN_FILE).unwrap();
        assert!(expected.contains("node_out_timeout: 120s"), "{expected}");
        for variant in [
            format!("\u{feff}{}", CLEAN_FILE.replace('\n', "\r\n")),
            CLEAN_FILE.to_uppercase(),
            CLEAN_FILE.replace('_', "-"),
            CLEAN_FILE.replace("120s", " 2 Min "),
            CLEAN_FILE.replace("8MiB", "8 mib"),
            CLEAN_FILE.replace("\"8MiB\"", "8388608"),
            CLEAN_FILE.replace("= 4", "= \"4\""),
        ] {
            assert_eq!(load_text(&variant).unwrap(), expected, "{variant}");
        }
    }

    #[test]
    fn removed_setting_is_ignored_in_a_file_and_refused_as_an_argument() {
        let text = CLEAN_FILE.replace("= 4", "= 4\nunowned_write_back = true");
        assert_eq!(load_text(&text).unwrap(), load_text(CLEAN_FILE).unwrap());
        let error = "unowned_write_back=true".parse::<SettingOverride>().unwrap_err();
        assert!(error.contains("--own-children"), "{error}");
    }

    #[test]
    fn errors_name_their_cause() {
        for (original, replacement, expected_message) in [
            ("node_out_timeout", "node_timeout", "unknown setting `node_timeout`"),
            ("[settings]", "[setting]", "unknown field `setting`"),
            ("\"120s\"", "120", "setting node_out_timeout is 120"),
            ("120s", "2M", "`M` is ambiguous"),
            ("120s", "0s", "setting node_out_timeout is 0ns"),
            ("= 4", "= 4\nSHARD_COUNT = 5", "\"shard_count\" appears twice"),
            ("meta1:7400", "meta1", "must be HOST:PORT"),
            ("00ab", "ab", "16 hexadecimal digits"),
            ("\"8MiB\"", "8MiB", "line 5"),
        ] {
            let error = load_text(&CLEAN_FILE.replace(original, replacement)).unwrap_err();
            assert!(format!("{error:#}").contains(expected_message), "{error:#}");
        }
    }
}
