//! Sample values and golden-byte tests for encoded types. Only tests depend on this crate.
//!
//! A golden file has a line per sample: its encoding in hexadecimal, and its value as RON.

mod samples;

use std::fmt::{Debug, Write};
use std::path::Path;

#[doc(hidden)]
pub use pastey::paste;
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::samples::generate_samples;

const WRITE_VARIABLE: &str = "STRIPEFOLD_WRITE_GOLDEN";

/// `define_golden_tests!("disk-2", inode: InodeRecord)` checks `golden/disk-2/inode.txt`.
#[macro_export]
macro_rules! define_golden_tests {
    ($format:literal, $($name:ident: $type:ty),+ $(,)?) => {
        $crate::paste! {$(
            #[test]
            fn [<golden_bytes_of_ $name:snake>]() {
                let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/golden/", $format);
                $crate::check_golden_file::<$type>(directory, stringify!([<$name:snake>]));
            }
        )+}
    };
}

pub fn check_golden_file<T: Serialize + DeserializeOwned>(directory: &str, name: &str) {
    let path = Path::new(directory).join(name).with_extension("txt");
    let actual: String = generate_samples::<T>().iter().map(format_sample).collect();
    if std::env::var_os(WRITE_VARIABLE).is_some() {
        std::fs::create_dir_all(directory).and_then(|()| std::fs::write(&path, &actual)).unwrap();
    }
    let expected = std::fs::read_to_string(&path).unwrap_or_default();
    let lines = || actual.lines().map(Some).chain([None]);
    for (actual, expected) in lines().zip(expected.lines().map(Some).chain([None])) {
        assert_eq!(
            actual, expected,
            "the format differs from {path:?}; only for an unreleased version, set {WRITE_VARIABLE}"
        );
    }
}

fn format_sample<T: Serialize>(sample: &T) -> String {
    let mut line = String::new();
    encode_sample(sample).iter().for_each(|byte| write!(line, "{byte:02x}").unwrap());
    format!("{line} {}\n", ron::to_string(sample).unwrap())
}

fn encode_sample<T: Serialize>(sample: &T) -> Vec<u8> {
    postcard::to_stdvec(sample).unwrap()
}

/// Panics unless `convert` accepts the encoding of each sample of `Old`.
pub fn check_upgrade<Old: Serialize + DeserializeOwned, E: Debug>(
    convert: impl Fn(&[u8]) -> Result<Vec<u8>, E>,
) {
    for sample in generate_samples::<Old>() {
        convert(&encode_sample(&sample)).expect("each old value is convertible");
    }
}
