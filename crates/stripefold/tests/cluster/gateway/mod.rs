//! `stripefold gateway` with real clients: curl, rclone and ccache.

mod configuration;
mod copies;
mod failures;
mod http;
mod multipart;
mod permissions;
mod races;
mod refusals;
mod s3;

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{ClusterBuilder, TestCluster};

/// The uid and gid of `owner` are those of the test. Each secret is the id followed by `-secret`.
const OTHER_KEYS: [(&str, &str); 3] = [
    ("alice", "uid = 61001\ngid = 61001"),
    ("bob", "uid = 61002\ngid = 61002"),
    ("reader", "uid = 0\ngid = 0\nread_only = true"),
];

/// A cluster whose directory `served` is the root of its gateways, and has the directory `bucket`.
struct Fixture {
    cluster: TestCluster,
    root: PathBuf,
}

struct Gateway {
    process: Child,
    /// `IP:PORT`.
    address: String,
}

struct Response {
    status: u16,
    /// In lowercase.
    headers: String,
    body: Vec<u8>,
}

fn set_mode(path: impl AsRef<Path>, mode: u32) {
    fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
}

/// A client that sees no proxy, configuration or credentials of this machine.
fn create_client_command(program: &str) -> Command {
    let mut command = Command::new(program);
    command.env_clear().env("PATH", std::env::var_os("PATH").unwrap()).env("HOME", "/nonexistent");
    command.env("AWS_EC2_METADATA_DISABLED", "true");
    command
}

impl Fixture {
    fn start() -> Self {
        Self::start_with(TestCluster::configure())
    }

    fn start_with(cluster: ClusterBuilder) -> Self {
        let cluster = cluster.with_mounts(1).start();
        let root = cluster.get_mountpoint(0).join("served");
        fs::create_dir_all(root.join("bucket")).unwrap();
        [&root, &root.join("bucket")].into_iter().for_each(|path| set_mode(path, 0o755));
        let (uid, gid) = (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw());
        let owner = format!("uid = {uid}\ngid = {gid}");
        let keys = OTHER_KEYS.into_iter().chain([("owner", &*owner)]);
        let keys = keys
            .map(|(id, user)| format!("[[keys]]\nid = '{id}'\nsecret = '{id}-secret'\n{user}\n"));
        fs::write(cluster.get_state_directory().join("keys.toml"), String::from_iter(keys))
            .unwrap();
        Self { cluster, root }
    }

    fn get_local_path(&self, name: &str) -> PathBuf {
        self.cluster.get_state_directory().join(name)
    }

    fn start_gateway(&self, options: &[&str]) -> Gateway {
        self.start_gateway_with_environment(options, &[])
    }

    fn start_gateway_with_environment(
        &self,
        options: &[&str],
        environment: &[(&str, &str)],
    ) -> Gateway {
        let log = tempfile::NamedTempFile::new_in(self.cluster.get_state_directory()).unwrap();
        let mut command = self.cluster.create_command(&["gateway", "--listen=127.0.0.1:0"]);
        command.args((!options.contains(&"--root=/")).then_some("--root=/served"));
        command
            .args(["--log-level=info", "--log-format=json", "--keys"])
            .arg(self.get_local_path("keys.toml"))
            .args(options)
            .envs(environment.iter().copied());
        let process = command.stdout(Stdio::piped()).stderr(log.reopen().unwrap()).spawn().unwrap();
        let (mut gateway, mut line) = (Gateway { process, address: String::new() }, String::new());
        BufReader::new(gateway.process.stdout.take().unwrap()).read_line(&mut line).unwrap();
        let log = fs::read_to_string(log.keep().unwrap().1).unwrap();
        assert_eq!(line, "ready\n", "{log}");
        let event = log.lines().find(|line| line.contains("\"listening\"")).unwrap();
        gateway.address =
            event.parse::<serde_json::Value>().unwrap()["address"].as_str().unwrap().into();
        gateway
    }

    /// In order, and with the names that start with a dot.
    fn list_names(&self, path: &str) -> Vec<String> {
        let entries = fs::read_dir(self.root.join(path)).unwrap();
        let mut names: Vec<_> =
            entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
        names.sort();
        names
    }

    /// Unlike a listing, it includes unnamed files and the staging directory, which only root can list.
    fn count_inodes(&self) -> u64 {
        let count_inodes = |name| self.cluster.read_metric(name, "stripefold_metadata_inodes");
        ["metadata-0", "metadata-1", "metadata-2"].map(count_inodes).iter().sum::<f64>() as u64
    }
}

impl Gateway {
    fn create_curl_command(&self, path: &str) -> Command {
        let mut command = create_client_command("curl");
        command.args([
            "--silent",
            "--show-error",
            "--path-as-is",
            "--globoff",
            "--max-time",
            "120",
        ]);
        command.arg(format!("http://{}{path}", self.address));
        command
    }

    /// `request` is `METHOD PATH`, and then one header per line.
    fn send_request(&self, options: &[&str], request: &str, body: &[u8]) -> Response {
        let mut lines = request.lines();
        let (method, path) = lines.next().unwrap().split_once(' ').unwrap();
        let mut command = self.create_curl_command(path);
        command.args(options).args(["--include", "--header", "Expect:"]);
        command.args(lines.flat_map(|header| ["--header", header]));
        match method {
            "HEAD" => command.arg("--head"),
            "PUT" | "POST" => command.args(["--request", method, "--data-binary", "@-"]),
            _ => command.args(["--request", method]),
        };
        let mut curl = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        curl.stdin.take().unwrap().write_all(body).unwrap();
        let output = curl.wait_with_output().unwrap();
        assert!(output.status.success(), "{command:?}: {}", output.status);
        let header_length =
            output.stdout.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap();
        let headers = String::from_utf8_lossy(&output.stdout[..header_length + 2]).to_lowercase();
        Response {
            status: headers[9..12].parse().unwrap(),
            headers,
            body: output.stdout[header_length + 4..].into(),
        }
    }

    fn send_http(&self, key_id: &str, request: &str, body: &[u8]) -> Response {
        self.send_request(&["--user", &format!("{key_id}:{key_id}-secret")], request, body)
    }

    /// The query must be encoded and sorted, and each parameter needs `=`.
    fn send_s3(&self, key_id: &str, request: &str, body: &[u8]) -> Response {
        let mut lines = request.lines();
        let (method, uri) = lines.next().unwrap().split_once(' ').unwrap();
        let headers =
            lines.map(|line| line.split_once(": ").unwrap()).chain([("host", &*self.address)]);
        let mut headers =
            headers.map(|(name, value)| (name.to_lowercase(), value.to_owned())).collect();
        stripefold_bench::sign_request(
            (key_id, &format!("{key_id}-secret")),
            method,
            uri,
            &mut headers,
        );
        let lines =
            String::from_iter(headers.iter().map(|(name, value)| format!("\n{name}: {value}")));
        self.send_request(&[], &format!("{method} {uri}{lines}"), body)
    }

    /// The remote `s3:` is this gateway.
    fn create_rclone_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_client_command("rclone");
        let endpoint = format!("http://{}", self.address);
        let settings = [
            ("TYPE", "s3"),
            ("PROVIDER", "Other"),
            ("ENV_AUTH", "false"),
            ("ENDPOINT", &endpoint),
            ("ACCESS_KEY_ID", "owner"),
            ("SECRET_ACCESS_KEY", "owner-secret"),
        ];
        command.envs(settings.map(|(name, value)| (format!("RCLONE_CONFIG_S3_{name}"), value)));
        command.args(["--config=", "--retries=1", "--low-level-retries=1"]).args(arguments);
        command
    }

    /// Returns the id of the multipart upload.
    fn create_upload(&self, key_id: &str, path: &str) -> String {
        let response =
            self.send_s3(key_id, &format!("POST {path}?uploads="), b"").expect_status(200);
        response.list_elements("UploadId").remove(0)
    }

    fn stop_gracefully(&mut self) {
        kill_process(Pid::from_child(&self.process), Signal::TERM).unwrap();
        self.process.wait().unwrap();
    }

    fn kill(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.kill();
    }
}

impl Response {
    #[track_caller]
    fn expect_status(self, status: u16) -> Self {
        assert_eq!(self.status, status, "{}\n{}", self.headers, self.get_text());
        self
    }

    #[track_caller]
    fn expect_error(self, code: &str) {
        assert_eq!(self.list_elements("Code"), [code], "{}\n{}", self.headers, self.get_text());
    }

    fn get_text(&self) -> String {
        String::from_utf8_lossy(&self.body).into()
    }

    #[track_caller]
    fn get_header(&self, name: &str) -> &str {
        let value =
            self.headers.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
        value.unwrap_or_else(|| panic!("{name} is not in {}", self.headers))
    }

    /// The text of each XML element with `tag`.
    fn list_elements(&self, tag: &str) -> Vec<String> {
        let (text, start) = (self.get_text(), format!("<{tag}>"));
        text.split(&start).skip(1).map(|rest| rest.split('<').next().unwrap().into()).collect()
    }
}
