//! Sample values and golden-byte tests for encoded types. Only tests depend on this crate.
//!
//! A golden file has a line per sample: its encoding in hexadecimal, and its value as RON.

mod samples;

use std::collections::BTreeSet;
use std::fmt::{Debug, Write};
use std::fs;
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
                let root = concat!(env!("CARGO_MANIFEST_DIR"), "/golden");
                $crate::check_golden_file::<$type>(root, $format, stringify!([<$name:snake>]));
            }
        )+}
    };
}

/// Each released sample must still decode to its value. The samples that no release has, such as
/// those of appended variants, must equal the file in `unreleased`.
pub fn check_golden_file<T: Serialize + DeserializeOwned>(root: &str, format: &str, name: &str) {
    let file_name = Path::new(format).join(name).with_extension("txt");
    let released_path = Path::new(root).join(&file_name);
    let released = fs::read_to_string(&released_path).unwrap_or_default();
    let released: BTreeSet<_> = released.split_inclusive('\n').collect();
    for &expected in &released {
        let actual = parse_sample::<T>(expected).map(|sample| format_sample(&sample));
        assert_eq!(actual.as_deref(), Ok(expected), "the format of {released_path:?} is released");
    }
    let samples = generate_samples::<T>();
    let additions: String =
        samples.iter().map(format_sample).filter(|line| !released.contains(&**line)).collect();
    let path = Path::new(root).join("unreleased").join(file_name);
    if std::env::var_os(WRITE_VARIABLE).is_some() {
        write_additions(&path, &additions).unwrap();
    }
    assert!(
        additions == fs::read_to_string(&path).unwrap_or_default(),
        "the unreleased samples differ from {path:?}; set {WRITE_VARIABLE} to rewrite it"
    );
}

fn write_additions(path: &Path, additions: &str) -> std::io::Result<()> {
    if additions.is_empty() {
        return if path.exists() { fs::remove_file(path) } else { Ok(()) };
    }
    fs::create_dir_all(path.parent().expect("the path is below a directory"))?;
    fs::write(path, additions)
}

fn parse_sample<T: DeserializeOwned>(line: &str) -> postcard::Result<T> {
    let digits = line.split(' ').next().unwrap_or_default();
    let parse_byte = |index| u8::from_str_radix(&digits[index..index + 2], 16).unwrap();
    postcard::from_bytes(&(0..digits.len()).step_by(2).map(parse_byte).collect::<Vec<_>>())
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
