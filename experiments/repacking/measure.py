#!/usr/bin/env python3
"""Measures repacking at 8+3 on two local clusters, of which one does not repack.

It prints the clients' latency before and during the repacking, the stored bytes per byte, and the times of cold reads.
Usage: experiments/repacking/measure.py TREE    TREE is a directory of build outputs and logs, of about 1 GB.
"""

import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

STRIPEFOLD = os.environ.get("STRIPEFOLD", Path(__file__).parent / "../../target/release/stripefold")
SMALL_FILE_COUNT = int(os.environ.get("SMALL_FILE_COUNT", "10000"))
REPACK_AGE_SECONDS = 14
READ_COUNT = 150


def run_stripefold(*arguments):
    return subprocess.run([STRIPEFOLD, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout


def restart_cluster(state, *settings):
    if state.exists():
        run_stripefold("local", "down", "--state-dir", state)
    options = [f"--set={setting}" for setting in settings]
    run_stripefold("local", "up", "--state-dir", state, "--storage-nodes=12", "--mounts=1", *options)


def query_status(state):
    return json.loads(run_stripefold("status", "--config-dir", state / "config", "--json"))


def count_repacked_bytes(state):
    processes = json.loads(run_stripefold("local", "status", "--state-dir", state, "--json"))["processes"]
    addresses = [process["metrics_address"] for process in processes if process["role"] == "metadata"]
    lines = [line for address in addresses for line in urllib.request.urlopen(f"http://{address}/metrics")]
    return sum(float(line.split()[-1]) for line in lines if line.startswith(b"stripefold_metadata_cold_repacked_bytes"))


def write_files(state, tree):
    # The low limit sends small files to storage nodes, as a contended directory does.
    restart_cluster(state, "erasure_code=8+3", "repack_rate=0", "garbage_retention=2s", "inline_limit=1KiB")
    shutil.copytree(tree, state / "mnt0/tree", symlinks=True)
    (state / "mnt0/small").mkdir()
    with ThreadPoolExecutor(16) as pool:
        paths = (state / f"mnt0/small/{index}" for index in range(SMALL_FILE_COUNT))
        list(pool.map(lambda path: path.write_bytes(random.Random(path.name).randbytes(16 << 10)), paths))


def measure_client_latency(state):
    """The first scan starts REPACK_AGE_SECONDS after the restart."""
    restart_cluster(state, "repack_rate=8MiB", f"repack_age={REPACK_AGE_SECONDS}s", "inline_limit=64KiB")
    start, end = REPACK_AGE_SECONDS - 5, 2 * REPACK_AGE_SECONDS
    common = ["--config-dir", state / "config", "--clients=4", "--workers=64", f"--duration={end}s"]
    workloads = {
        "create": ["--rate=500", "--file-size=2KiB", "--max-file-size=1MiB"],
        "random-io": ["--rate=2000", "--random-file-size=8MiB", "--write-percent=0", "--skew=0"],
    }
    with ThreadPoolExecutor() as pool:
        runs = [
            pool.submit(run_stripefold, "bench", "run", name, *options, *common, "--output", state / f"{name}.json")
            for name, options in workloads.items()
        ]
        time.sleep(end)
        print(f"Repacked {count_repacked_bytes(state) / 1e6:.0f} MB by the end of the load, from second {start + 5} on")
        [run.result() for run in runs]
    for name in workloads:
        lines = run_stripefold("bench", "merge", state / f"{name}.json", f"--split-at=2,{start},{start + 6}").splitlines()
        print(lines[-3], lines[-1], sep="\n")


def wait_until_repacked(state):
    previous_bytes = None
    while previous_bytes != (previous_bytes := count_repacked_bytes(state)):
        time.sleep(REPACK_AGE_SECONDS + 2)


def drop_caches(state):
    restart_cluster(state)
    for path in state.glob("storage-*/fragments-*"):
        with open(path) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def time_read(path, offset):
    start = time.perf_counter()
    descriptor = os.open(path, os.O_RDONLY)
    data = os.pread(descriptor, 4096, offset)
    duration = time.perf_counter() - start
    os.close(descriptor)
    return duration, data


def compare_reads(states, label, locations):
    """Each read is an open and a pread of 4 KiB, and alternates between the clusters."""
    for state in states:
        drop_caches(state)
    durations = [], []
    for name, offset in locations:
        results = {index: time_read(states[index] / "mnt0" / name, offset) for index in random.sample([0, 1], 2)}
        assert results[0][1] == results[1][1], f"{name} differs at offset {offset}"
        for index, (duration, _) in results.items():
            durations[index].append(duration * 1e3)
    for measure in statistics.median, statistics.mean:
        plain, repacked = map(measure, durations)
        label += f"; {measure.__name__} {plain:.2f} and {repacked:.2f} ms, {repacked / plain:.2f} times"
    print(label)


def measure_repacking(tree, states):
    for state in states:
        write_files(state, tree)
    measure_client_latency(states[1])
    wait_until_repacked(states[1])
    sizes = {f"tree/{path.relative_to(tree)}": path.stat().st_size for path in tree.rglob("*") if path.is_file()}
    names = [name for name, size in sizes.items() if size]
    compare_reads(states, "Small files", [(f"small/{index}", 8192) for index in random.sample(range(SMALL_FILE_COUNT), READ_COUNT)])
    for label, weights in ("Tree, by file", None), ("Tree, by byte", [sizes[name] for name in names]):
        chosen_names = random.choices(names, weights, k=READ_COUNT)
        compare_reads(states, label, [(name, random.randrange(sizes[name]) & ~4095) for name in chosen_names])
    small_bytes = SMALL_FILE_COUNT << 14
    totals = [query_status(state)["stored_bytes"] for state in states]
    for state in states:
        shutil.rmtree(state / "mnt0/tree")
    time.sleep(7)
    for state, total in zip(states, totals):
        rest = query_status(state)["stored_bytes"]
        print(f"Stored bytes per byte, {state.name}: small files {rest / small_bytes:.3f}, tree {(total - rest) / sum(sizes.values()):.3f}")


def main():
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as directory:
        states = [Path(directory, name) for name in ("plain", "repacked")]
        try:
            measure_repacking(Path(sys.argv[1]), states)
        finally:
            for state in filter(Path.exists, states):
                run_stripefold("local", "down", "--state-dir", state)


main()
