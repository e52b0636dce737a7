"""Checks a mount's peak memory against the bound in docs/configuration.md, on a new local cluster for each file count.

It exits with 1 if a peak exceeds its bound. Memory pressure would make the kernel drop inodes, so leave 4 GiB free.
"""

import argparse
import json
import os
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Callable, Iterable
from pathlib import Path

MIB = 1 << 20
METADATA_CACHE_BYTES = 64 * MIB
# The process without its caches, and the sorted listings.
FIXED_BYTES = (96 + 32) * MIB
BYTES_PER_INODE = 512
BYTES_PER_HANDLE = 256 << 10
DIRECTORY_LENGTH = 500
LONG_DIRECTORY_LENGTH = 60_000
HANDLE_COUNT = 500


def run_command(*command: str | Path) -> str:
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def import_files(target: Path, paths: Iterable[str]) -> None:
    command = [arguments.executable, "tree", "import", "-", target]
    with (
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as process,
        tarfile.open(fileobj=process.stdin, mode="w|") as archive,
    ):
        for path in paths:
            archive.addfile(tarfile.TarInfo(path))
    assert process.returncode == 0, f"cannot import {target}"


def walk_tree(mounts: list[Path], file_count: int) -> int:
    """Returns the permitted growth, like `open_handles`."""
    paths = (f"d{index // DIRECTORY_LENGTH}/file-{index}" for index in range(file_count))
    import_files(mounts[0] / "tree", paths)
    inode_count = int(run_command("du", "-s", "--inodes", mounts[1] / "tree").split()[0])
    assert inode_count > file_count, f"du has found only {inode_count} inodes"
    return inode_count * BYTES_PER_INODE


def open_handles(mounts: list[Path], handle_count: int) -> int:
    import_files(mounts[0] / "long", (f"{index:0100}" for index in range(LONG_DIRECTORY_LENGTH)))
    handles = [os.scandir(mounts[1] / "long") for _ in range(handle_count)]
    for handle in handles:
        next(handle)
    for handle in handles:
        handle.close()
    return handle_count * BYTES_PER_HANDLE


def check_peak_memory(workload: Callable[[list[Path], int], int], count: int) -> bool:
    with tempfile.TemporaryDirectory() as directory:
        run_local = lambda *command: run_command(arguments.executable, "local", *command, "--state-dir", directory)
        try:
            run_local("up", "--storage-nodes", "6", "--set", f"metadata_cache_size={METADATA_CACHE_BYTES}B")
            growth_bytes = workload([Path(directory, name) for name in ("mnt0", "mnt1")], count)
            processes = json.loads(run_local("status", "--json"))["processes"]
            process_id = next(process["pid"] for process in processes if process["name"] == "mount-1")
            status = Path(f"/proc/{process_id}/status").read_text()
        finally:
            run_local("down")
    peak_bytes = int(status.split("VmHWM:")[1].split()[0]) << 10
    max_bytes = FIXED_BYTES + METADATA_CACHE_BYTES + growth_bytes
    print(f"{workload.__name__} {count}: {peak_bytes // MIB} MiB of at most {max_bytes // MIB} MiB", flush=True)
    return peak_bytes <= max_bytes


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--executable", default="stripefold")
parser.add_argument("--files", type=int, nargs="+", default=[100_000, 1_000_000])
arguments = parser.parse_args()
results = [check_peak_memory(walk_tree, count) for count in arguments.files]
results.append(check_peak_memory(open_handles, HANDLE_COUNT))
sys.exit(0 if all(results) else 1)
