//! The coder of each erasure code, built on first use.

use std::sync::OnceLock;

use rusty_erasure::{Coder, Matrix};
use stripefold_protocol::{Codec, MAX_FRAGMENT_COUNT, Stripe};

static CODERS: [[OnceLock<Box<Coder>>; MAX_FRAGMENT_COUNT]; MAX_FRAGMENT_COUNT] =
    [const { [const { OnceLock::new() }; MAX_FRAGMENT_COUNT] }; MAX_FRAGMENT_COUNT];

/// Requires a valid `stripe`.
pub(crate) fn get_coder(stripe: &Stripe) -> &'static Coder {
    let (Codec::CauchyReedSolomon | Codec::ContentBound { .. }) = stripe.codec;
    let (data_count, parity_count) = (stripe.data_count.into(), stripe.parity_count.into());
    let row: &[_; MAX_FRAGMENT_COUNT] = &CODERS[data_count];
    let cell: &OnceLock<_> = &row[parity_count];
    cell.get_or_init(|| {
        let coder = Matrix::cauchy(data_count, parity_count).and_then(rusty_erasure::coder);
        Box::new(coder.expect("a valid stripe has valid matrix dimensions"))
    })
}
