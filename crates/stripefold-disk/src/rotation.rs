//! Detects hard disks.
//!
//! `queue/rotational` is also 1 for most virtual disks, because it is the kernel's default. A hard disk
//! reports its rotation rate (journal/rotating-disks.md).

use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

/// The SCSI page "Block Device Characteristics", which the kernel also emulates for SATA disks.
const CHARACTERISTICS_PATH: &str = "device/vpd_pgb1";
const RATE_OFFSET: usize = 4;
/// In revolutions per minute. 0 means that the rate is unknown, and 1 that the medium does not rotate.
const ROTATION_RATES: RangeInclusive<u16> = 0x0401..=0xfffe;

pub fn get_sysfs_path(device: u64) -> PathBuf {
    format!("/sys/dev/block/{}:{}", rustix::fs::major(device), rustix::fs::minor(device)).into()
}

/// True for a hard disk, one of its partitions, or a mapped device or array with such a member.
pub fn is_device_rotating(sysfs_path: &Path) -> bool {
    if sysfs_path.join("partition").exists() {
        return is_device_rotating(&sysfs_path.join(".."));
    }
    let page = fs::read(sysfs_path.join(CHARACTERISTICS_PATH)).unwrap_or_default();
    let rate = page.get(RATE_OFFSET..).and_then(<[u8]>::first_chunk);
    let mut members = fs::read_dir(sysfs_path.join("slaves")).into_iter().flatten().flatten();
    rate.is_some_and(|rate| ROTATION_RATES.contains(&u16::from_be_bytes(*rate)))
        || members.any(|member| is_device_rotating(&member.path()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn only_a_device_with_a_rotation_rate_and_those_on_top_of_it_are_rotating() {
        for (rate, is_expected) in
            [(Some(7200u16), true), (Some(1), false), (Some(0), false), (None, false)]
        {
            let root = tempfile::tempdir().unwrap();
            let get_path = |name: &str| root.path().join(name);
            for name in ["sda/device", "sda/sda1", "dm-0/slaves"] {
                fs::create_dir_all(get_path(name)).unwrap();
            }
            fs::write(get_path("sda/sda1/partition"), "1\n").unwrap();
            symlink("../../sda/sda1", get_path("dm-0/slaves/sda1")).unwrap();
            if let Some(rate) = rate {
                let page = [&[0, 0xb1, 0, 0x3c][..], &rate.to_be_bytes(), &[0; 58]].concat();
                fs::write(get_path("sda").join(CHARACTERISTICS_PATH), page).unwrap();
            }
            for name in ["sda", "sda/sda1", "dm-0"] {
                assert_eq!(is_device_rotating(&get_path(name)), is_expected, "{name}, {rate:?}");
            }
            assert!(!is_device_rotating(&get_path("absent")));
        }
    }
}
