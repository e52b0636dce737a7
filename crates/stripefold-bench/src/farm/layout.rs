//! The files of the farm benchmark. Paths are relative to the root of a mount.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::IntoRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};

use crate::ContentKey;
use crate::timed_steps::read_command_output;

pub const SOURCE_COUNT: usize = 3000;
pub const OBJECT_COUNT: u64 = 20;
const SOURCE_DIRECTORY_COUNT: u64 = 120;
const OUTPUT_DIRECTORY_COUNT: u64 = 4;

#[derive(Clone, clap::Args, serde::Serialize, serde::Deserialize)]
pub struct Layout {
    /// Determines the directory `farm-SEED` and all contents
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The `stripefold` binary that the jobs run, of the mounts' version [default: this one]
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    program: Option<PathBuf>,
}

/// The content of a file.
#[derive(Clone, Copy)]
pub struct Content {
    pub key: ContentKey,
    length: usize,
}

impl Content {
    /// The length is log-uniform, from `min_length` to `2^doubling_count` times that.
    fn new(key: ContentKey, min_length: f64, doubling_count: f64) -> Self {
        let fraction = key.derive_key(0).0 as f64 / u64::MAX as f64;
        Self { key, length: (min_length * (fraction * doubling_count).exp2()) as usize }
    }

    pub fn generate_bytes(self) -> Vec<u8> {
        let mut bytes = vec![0; self.length];
        self.key.fill_buffer(0, &mut bytes);
        bytes
    }

    pub fn read_verified_file(self, path: &Path) -> Result<Vec<u8>> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
        let (actual, expected) = (bytes.len(), self.length);
        ensure!(actual == expected, "{path:?} has {actual} bytes, expected {expected}");
        self.key.verify_data(0, &bytes).with_context(|| format!("{path:?} has wrong content"))?;
        Ok(bytes)
    }
}

/// Unlike `fs::write`, it reports an error of `close`.
pub fn write_file(path: &Path, bytes: &[u8], is_exclusive: bool) -> Result<()> {
    let write_bytes = || {
        let mut file = if is_exclusive { File::create_new(path) } else { File::create(path) }?;
        file.write_all(bytes)?;
        // SAFETY: the descriptor was just taken from its owner.
        std::io::Result::Ok(unsafe { rustix::io::try_close(file.into_raw_fd()) }?)
    };
    write_bytes().with_context(|| format!("cannot write {path:?}"))
}

impl Layout {
    pub fn get_path(&self, path: &str) -> PathBuf {
        format!("farm-{}/{path}", self.seed).into()
    }

    pub fn get_workspace(&self, round: u32, job_index: usize) -> PathBuf {
        self.get_path(&format!("jobs/{round}-{job_index}"))
    }

    pub fn has_workspace(&self, mount: &Path, round: u32) -> Result<bool> {
        let prefix = format!("{round}-");
        for entry in mount.join(self.get_path("jobs")).read_dir()? {
            if entry?.file_name().as_bytes().starts_with(prefix.as_bytes()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The path is relative to a workspace.
    pub fn describe_source(&self, index: usize) -> (String, Content) {
        let key = ContentKey(self.seed).derive_key(0).derive_key(index as u64);
        let directory = key.0 % SOURCE_DIRECTORY_COUNT;
        let path = format!("module{}/part{}/{index}.h", directory / 10, directory % 10);
        (path, Content::new(key, 1024.0, 5.0))
    }

    pub fn get_job_key(&self, round: u32, job_index: usize) -> ContentKey {
        ContentKey(self.seed).derive_key(1 + u64::from(round)).derive_key(job_index as u64)
    }

    /// The path at which a job publishes an object.
    pub fn describe_object(&self, round: u32, job_index: usize, index: u64) -> (PathBuf, Content) {
        let key = self.get_job_key(round, job_index).derive_key(index);
        let path = format!("out{}/{round}-{job_index}-{index}.o", key.0 % OUTPUT_DIRECTORY_COUNT);
        (self.get_path(&path), Content::new(key, 4096.0, 4.0))
    }

    pub fn find_program(&self) -> std::io::Result<PathBuf> {
        self.program.as_ref().map_or_else(std::env::current_exe, std::path::absolute)
    }

    /// Runs `stripefold` in `mount` with the words of `command` and `arguments`.
    pub fn run_program(&self, mount: &Path, command: &str, arguments: &[&Path]) -> Result<Vec<u8>> {
        let program = self.find_program()?;
        let mut words = vec![program.as_os_str()];
        words.extend(command.split(' ').map(OsStr::new));
        words.extend(arguments.iter().map(|argument| argument.as_os_str()));
        read_command_output(&words, mount, Stdio::piped())
    }

    pub fn create_files(&self, mount: &Path) -> Result<()> {
        let outputs = (0..OUTPUT_DIRECTORY_COUNT).map(|index| format!("out{index}"));
        for name in ["", "jobs", "tmp"].map(String::from).into_iter().chain(outputs) {
            let path = mount.join(self.get_path(&name));
            fs::create_dir(&path).with_context(|| format!("cannot create {path:?}"))?;
        }
        let sources = tempfile::tempdir()?;
        fs::create_dir(sources.path().join("build"))?;
        for (path, content) in (0..SOURCE_COUNT).map(|index| self.describe_source(index)) {
            let path = sources.path().join(path);
            path.parent().map(fs::create_dir_all).transpose()?;
            fs::write(path, content.generate_bytes())?;
        }
        let base = self.get_path("base");
        self.run_program(mount, "tree import", &[sources.path(), &base])?;
        let snapshot = self.run_program(mount, "snapshot create", &[&base, "farm".as_ref()])?;
        let snapshot = Path::new(OsStr::from_bytes(snapshot.trim_ascii_end()));
        let target = snapshot.strip_prefix(mount.canonicalize()?);
        let target = target.with_context(|| format!("{mount:?} is not the root of a mount"))?;
        let link = mount.join(self.get_path("snapshot"));
        Ok(std::os::unix::fs::symlink(Path::new("..").join(target), link)?)
    }

    pub fn remove_files(&self, mount: &Path) -> Result<()> {
        let link = mount.join(self.get_path("snapshot"));
        let snapshot = link.canonicalize().with_context(|| format!("cannot resolve {link:?}"))?;
        self.run_program(mount, "snapshot delete", &[&snapshot])?;
        self.run_program(mount, "tree remove", &[&self.get_path("")]).map(drop)
    }
}
