//! The key file, which maps credentials to users.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Deserializer};
use stripefold_protocol::UserCredentials;
use subtle::ConstantTimeEq;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyFile {
    keys: Vec<Key>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Key {
    pub id: String,
    #[serde(deserialize_with = "deserialize_secret")]
    pub secret: String,
    uid: u32,
    gid: u32,
    #[serde(default)]
    groups: Vec<u32>,
    #[serde(default, rename = "read_only")]
    pub is_read_only: bool,
}

/// The default message would contain the value.
fn deserialize_secret<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    String::deserialize(deserializer)
        .map_err(|_| serde::de::Error::custom("expected a quoted string"))
}

impl Key {
    pub fn to_credentials(&self) -> UserCredentials {
        let capabilities = if self.uid == 0 { UserCredentials::ROOT.capabilities } else { 0 };
        UserCredentials {
            uid: self.uid,
            gid: self.gid,
            groups: Some(self.groups.clone()),
            capabilities,
        }
    }

    fn validate(&self) -> Result<()> {
        // `:` ends the id in basic authentication, and `/` and `,` end it in a signature.
        let is_id_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte);
        ensure!(
            !self.id.is_empty() && self.id.bytes().all(is_id_byte),
            "id must consist of ASCII letters, digits and `-_.@`"
        );
        ensure!(
            !self.secret.is_empty() && self.secret.trim() == self.secret,
            "secret is empty, or starts or ends with whitespace"
        );
        let mut ids = self.groups.iter().chain([&self.uid, &self.gid]);
        ensure!(ids.all(|id| *id != u32::MAX), "{} is not a user or group id", u32::MAX);
        Ok(())
    }
}

#[derive(Clone)]
pub struct Keys(Arc<HashMap<String, Key>>);

impl Keys {
    pub fn new(file: KeyFile) -> Result<Self> {
        let mut keys = HashMap::new();
        for key in file.keys {
            let id = key.id.clone();
            key.validate().with_context(|| format!("key {id:?}"))?;
            ensure!(keys.insert(id.clone(), key).is_none(), "key {id:?} appears twice");
        }
        ensure!(!keys.is_empty(), "there is no [[keys]] table");
        Ok(Self(Arc::new(keys)))
    }

    pub(crate) fn find_key(&self, id: &str) -> Option<&Key> {
        self.0.get(id)
    }

    /// `authorization` is the value of that header.
    pub(crate) fn verify_basic_credentials(&self, authorization: &[u8]) -> Option<&Key> {
        let (scheme, token) = str::from_utf8(authorization).ok()?.split_once(' ')?;
        let text = String::from_utf8(BASE64_STANDARD.decode(token.trim()).ok()?).ok()?;
        let (id, secret) = text.split_once(':').filter(|_| scheme.eq_ignore_ascii_case("basic"))?;
        self.find_key(id).filter(|key| key.secret.as_bytes().ct_eq(secret.as_bytes()).into())
    }
}
