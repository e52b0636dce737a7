//! The user and group names in an archive, and the text form of ACLs that contains them.

use std::collections::HashMap;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use nix::unistd::{Group, User};

const MAX_CACHED_NAME_COUNT: usize = 1024;
const MAX_NAME_LENGTH: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum AccountKind {
    User,
    Group,
}

#[derive(Default)]
pub struct Accounts(HashMap<(AccountKind, String), Option<u32>>);

impl Accounts {
    pub fn find_id(&mut self, kind: AccountKind, name: &[u8]) -> Option<u32> {
        let name = str::from_utf8(name).ok().filter(|name| name.len() <= MAX_NAME_LENGTH)?;
        if self.0.len() == MAX_CACHED_NAME_COUNT {
            self.0.clear();
        }
        *self.0.entry((kind, name.into())).or_insert_with(|| match kind {
            AccountKind::User => Some(User::from_name(name).ok()??.uid.as_raw()),
            AccountKind::Group => Some(Group::from_name(name).ok()??.gid.as_raw()),
        })
    }

    /// Converts entries such as `user:NAME:r-x[:ID]` to the encoding of `posix_acl_xattr.h`.
    pub fn encode_acl(&mut self, text: &str) -> Result<Bytes> {
        let lines = text.lines().filter_map(|line| line.split('#').next());
        let entries =
            lines.flat_map(|line| line.split(',')).map(str::trim).filter(|entry| !entry.is_empty());
        let parse_entry = |entry| {
            self.parse_acl_entry(entry).with_context(|| format!("invalid ACL entry {entry:?}"))
        };
        let mut entries = entries.map(parse_entry).collect::<Result<Vec<_>>>()?;
        entries.sort_unstable();
        let entries = entries.into_iter().flat_map(|(tag, id, permissions)| {
            (tag | permissions << 16 | u64::from(id) << 32).to_le_bytes()
        });
        Ok(2u32.to_le_bytes().into_iter().chain(entries).collect())
    }

    /// Returns the tag, the id and the permissions.
    fn parse_acl_entry(&mut self, entry: &str) -> Result<(u64, u32, u64)> {
        let [class, name, letters, ref rest @ ..] = Vec::from_iter(entry.split(':'))[..] else {
            bail!("it has fewer than 3 fields");
        };
        let mut find_id = |kind| {
            let number = || rest.first().unwrap_or(&name).parse().ok();
            self.find_id(kind, name.as_bytes()).or_else(number).context("the name is unknown")
        };
        let (tag, id) = match (class, name) {
            ("user", "") => (0x01, u32::MAX),
            ("user", _) => (0x02, find_id(AccountKind::User)?),
            ("group", "") => (0x04, u32::MAX),
            ("group", _) => (0x08, find_id(AccountKind::Group)?),
            ("mask", "") => (0x10, u32::MAX),
            ("other", "") => (0x20, u32::MAX),
            _ => bail!("its class is unknown"),
        };
        let permissions =
            "rwx".chars().fold(0, |bits, letter| bits << 1 | u64::from(letters.contains(letter)));
        Ok((tag, id, permissions))
    }
}
