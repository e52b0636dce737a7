//! Varies the tuning constants, so that a seed fails if a result depends on one (I11).

use std::hash::BuildHasher;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::{FxBuildHasher, FxHashMap};
use stripefold_protocol::timing::TuningFactors;

const FACTORS: [f64; 8] = [0.125, 0.5, 1.0, 1.0, 1.0, 1.0, 2.0, 8.0];

/// Scales the constants whose `FILE:LINE` contains `filter`. No factor depends on the other constants.
pub(crate) fn generate_factors(seed: u64, filter: String) -> TuningFactors {
    let mut factors = FxHashMap::default();
    Box::new(move |location| {
        *factors.entry(location).or_insert_with(|| {
            let mut random = SmallRng::seed_from_u64(FxBuildHasher.hash_one((seed, location)));
            let is_selected = location.to_string().contains(&filter);
            let factor =
                if is_selected { FACTORS[random.random_range(..FACTORS.len())] } else { 1.0 };
            tracing::debug!(%location, factor, "scaling a tuning constant");
            factor
        })
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use stripefold_protocol::timing::{Tunable, set_tuning_factors};

    use super::*;

    const FIRST_DELAY: Tunable = Tunable::from_secs(8);
    const SECOND_DELAY: Tunable = Tunable::from_secs(8);

    #[test]
    fn selected_constants_vary_independently() {
        let list_values = |filter: &str| {
            BTreeSet::from_iter((0..1000).map(|seed| {
                set_tuning_factors(Some(generate_factors(seed, filter.to_owned())));
                [FIRST_DELAY, SECOND_DELAY].map(|delay| delay.get_value().as_secs())
            }))
        };
        assert_eq!(list_values("tuning.rs").len(), 5 * 5);
        assert_eq!(list_values("none"), [[8, 8]].into());
    }
}
