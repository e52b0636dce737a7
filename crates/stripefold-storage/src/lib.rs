//! Storage node: fragment store, rebuild, scrub and garbage sweep.
