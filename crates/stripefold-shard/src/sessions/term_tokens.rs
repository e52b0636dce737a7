//! A random token for each leader's term. After a rollback a shard repeats its terms and log indexes,
//! but not these tokens. See docs/design/rollback.md.

use crate::applier::Applier;
use crate::records::reader::Reader;

const MAX_TOKEN_COUNT: usize = 1024;

impl Reader<'_> {
    /// The last token that was logged up to `index`, unless it is forgotten.
    pub fn find_term_token(&self, index: u64) -> Option<u64> {
        self.state.sessions.term_tokens.range(..=index).next_back().map(|(_, token)| *token)
    }
}

pub(crate) fn record_term_token(applier: &mut Applier, token: u64) {
    let tokens = &mut applier.state.sessions.term_tokens;
    tokens.insert(applier.store, applier.index, token);
    if let Some(&oldest) = tokens.keys().next().filter(|_| tokens.len() > MAX_TOKEN_COUNT) {
        tokens.remove(applier.store, oldest);
    }
}
