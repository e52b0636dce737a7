//! The part of `fsck` that reads stripes.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use stripefold_protocol::{Result, Stripe, StripeId};
use tokio::sync::OnceCell;

use super::reader::{ClusterReader, FragmentState};

/// Ordered from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum StripeHealth {
    Intact,
    /// Readable, but with a fragment that is missing, corrupt or unreachable.
    Degraded,
    Unavailable,
    /// Unreadable even if every unreachable node returns.
    Lost,
}

pub struct DataCheck<'a> {
    reader: &'a ClusterReader<'a>,
    /// Packs and the stripes of images, which many files share, are read once.
    shared_stripes: RefCell<BTreeMap<StripeId, Rc<OnceCell<StripeHealth>>>>,
    pub stripe_count: Cell<u64>,
    pub degraded_stripes: RefCell<BTreeSet<StripeId>>,
}

impl<'a> DataCheck<'a> {
    pub fn new(reader: &'a ClusterReader<'a>) -> Self {
        let (shared_stripes, stripe_count, degraded_stripes) = Default::default();
        Self { reader, shared_stripes, stripe_count, degraded_stripes }
    }

    pub async fn check_stripe(&self, stripe: &Stripe, is_held: bool) -> Result<StripeHealth> {
        let cell = match is_held || stripe.id.is_pack() {
            true => self.shared_stripes.borrow_mut().entry(stripe.id).or_default().clone(),
            false => self.shared_stripes.borrow().get(&stripe.id).cloned().unwrap_or_default(),
        };
        cell.get_or_try_init(|| self.read_stripe(stripe)).await.copied()
    }

    async fn read_stripe(&self, stripe: &Stripe) -> Result<StripeHealth> {
        self.stripe_count.update(|count| count + 1);
        let report = self.reader.check_stripe(stripe).await?;
        Ok(match report.missing_source_count {
            0 if report.count_fragments(FragmentState::Ok) == report.fragments.len() => {
                StripeHealth::Intact
            }
            0 => StripeHealth::Degraded,
            count if count <= report.count_fragments(FragmentState::Unreachable) => {
                StripeHealth::Unavailable
            }
            _ => StripeHealth::Lost,
        })
    }
}
