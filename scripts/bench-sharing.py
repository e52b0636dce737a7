"""Measures and verifies the gateway, expiry, incremental copies and waiters on new local clusters.

docs/performance.md has the results. The part `gateway` includes SeaweedFS if `weed` is in PATH.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import random
import re
import shutil
import socket
import statistics
import subprocess
import tarfile
import tempfile
import time
import urllib.request
from datetime import datetime
from pathlib import Path

DAY_SECONDS = 86400
CHANGE_COUNT = 100
WAITER_COUNT = 1000
WAKE_COUNT = 200
IDLE_SECONDS = 20


def run_command(*command, **options):
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, **options)
    return result.stdout.strip()


def run_stripefold(*command):
    return run_command(arguments.executable, *command)


def measure_seconds(function, *parameters):
    start = time.monotonic()
    result = function(*parameters)
    return time.monotonic() - start, result


def print_figures(label, values):
    print(f"{label}:", *(f"{value:.{0 if value >= 100 else 2}f}" for value in values), flush=True)


@contextlib.contextmanager
def start_cluster():
    """Yields the state directory, and an ExitStack for `start_daemon`."""
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        stack.callback(run_stripefold, "local", "down", "--state-dir", directory)
        run_stripefold("local", "up", "--state-dir", directory, "--storage-nodes", "6")
        yield Path(directory), stack


def start_daemon(stack, *command, **options):
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, **options)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def wait_for_port(port):
    for _ in range(600):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return
        time.sleep(0.1)
    raise TimeoutError(f"port {port} refuses connections")


def import_tree(target, files):
    """`files` yields each path with its mtime. One file in four has content."""
    command = [arguments.executable, "tree", "import", "-", target]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as process:
        for index, (path, mtime) in enumerate(files):
            content = path.encode() * 8 if index % 4 == 0 else b""
            header = tarfile.TarInfo(path)
            header.size, header.mtime = len(content), mtime
            padding = bytes(-len(content) % tarfile.BLOCKSIZE)
            process.stdin.write(header.tobuf(tarfile.USTAR_FORMAT) + content + padding)
        process.stdin.write(bytes(2 * tarfile.BLOCKSIZE))
    assert process.returncode == 0, f"cannot import {target}"


def list_paths(directory_count):
    return [f"d{index % directory_count}/file-{index}" for index in range(arguments.files)]


def map_concurrently(function, items):
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        return list(pool.map(function, items))


def start_gateways(state, stack):
    (state / "mnt0/served/bucket").mkdir(parents=True)
    keys = f'[[keys]]\nid = "ci"\nsecret = "secret"\nuid = {os.getuid()}\ngid = {os.getgid()}\n'
    (state / "keys.toml").touch(0o600)
    (state / "keys.toml").write_text(keys)
    for port in (9000, 9001):
        options = [f"--config-dir={state}/config", f"--keys={state}/keys.toml", "--log-level=warn"]
        command = [arguments.executable, "gateway", "--root=/served", f"--listen=127.0.0.1:{port}"]
        start_daemon(stack, *command, *options)
        wait_for_port(port)
    return "--gateway=http://127.0.0.1:9000/bucket,http://127.0.0.1:9001/bucket"


def start_seaweedfs(state, stack):
    def start_weed(role, port, *options):
        (directory := state / f"weed-{port}").mkdir()
        command = ["weed", "-logtostderr", role, "-ip.bind=127.0.0.1", f"-port={port}", *options]
        start_daemon(stack, *command, cwd=directory, stderr=subprocess.DEVNULL)
        wait_for_port(port)

    address, master = "-ip=127.0.0.1", "-master=127.0.0.1:9333"
    options = ["-peers=none", "-telemetry=false", "-defaultReplication=002"]
    start_weed("master", 9333, address, "-mdir=.", "-volumeSizeLimitMB=1024", *options)
    for port in range(8080, 8086):
        start_weed("volume", port, address, master, "-dir=.", "-max=32")
    start_weed("filer", 8888, address, master, "-defaultStoreDir=.")
    credentials = [{"accessKey": "ci", "secretKey": "secret"}]
    identities = [{"name": "ci", "credentials": credentials, "actions": ["Admin"]}]
    (state / "s3.json").write_text(json.dumps({"identities": identities}))
    for port in (8333, 8334):
        options = ["-filer=127.0.0.1:8888", f"-config={state}/s3.json", "-port.iceberg=0"]
        start_weed("s3", port, *options)
    command = "s3.bucket.create -name bucket"
    run_command("weed", "shell", master, input=command, stderr=subprocess.DEVNULL)
    # Its master allocates no volume in its first 15 s.
    time.sleep(20)
    return "--gateway=http://127.0.0.1:8333/bucket,http://127.0.0.1:8334/bucket"


def compute_rate(phase):
    """Returns the unit too."""
    start, end = (datetime.fromisoformat(phase[name]) for name in ("start_time", "end_time"))
    seconds, measurements = (end - start).total_seconds(), phase["measurements"]
    if phase["workload"].startswith("stream"):
        return "MiB/s", measurements["byte_count"] / 2**20 / seconds
    return "files/s", measurements["operation_count"] / seconds


def measure_gateway():
    with start_cluster() as (state, stack):
        key, urls = ["--key-id=ci", "--secret=secret"], start_gateways(state, stack)
        targets = {
            "library": ["--clients=2", f"--config-dir={state}/config"],
            "S3": [urls, *key],
            "HTTP": [urls, *key, "--plain-http"],
        }
        small_targets = dict(targets)
        if shutil.which("weed"):
            small_targets["SeaweedFS"] = [start_seaweedfs(state, stack), *key]
        small = ["--workers=64", "--duration=4s", "--keep", "create", "read-cold", "read-warm"]
        large = ["--workers=1", f"--stream-size={arguments.stream_size}"]
        large += ["stream-write", "stream-read"]
        rates = {}
        for systems, options in [(small_targets, small), (targets, large)]:
            for name, target in list(systems.items()) * arguments.rounds:
                run_stripefold("bench", "run", *target, f"--output={state}/result.json", *options)
                for phase in json.loads((state / "result.json").read_text())["phases"]:
                    unit, rate = compute_rate(phase)
                    rates.setdefault(f"{phase['workload']}, {name}, {unit}", []).append(rate)
        for label, values in sorted(rates.items()):
            print_figures(label, values)


def compile_through_cache(state, cache, seed):
    """Compiles a unit on an empty local cache, and compares the result with that of the compiler."""
    with tempfile.TemporaryDirectory(dir=state) as directory:
        Path(directory, "unit.c").write_text(f"int get_seed(void) {{ return {seed}; }}\n")
        variables = {"CCACHE_DIR": f"{directory}/local", "CCACHE_REMOTE_STORAGE": f"file:{cache}"}
        script = "ccache cc -c unit.c; cc -c unit.c -o expected.o; cmp unit.o expected.o; "
        script += "ccache --print-stats"
        output = run_command("sh", "-ec", script, cwd=directory, env=os.environ | variables)
        return bool(re.search(r"_cache_hit\t1", output))


def measure_expiry_round(seed):
    generator, now = random.Random(seed), int(time.time())
    with start_cluster() as (state, _), concurrent.futures.ThreadPoolExecutor(1) as pool:
        tree, other_tree = state / "mnt0/tree", state / "mnt1/tree"
        # Three files in four are due, and none is within a day of the limit.
        ages = [generator.choice([1, 20, 40, 80]) for _ in range(arguments.files)]
        mtimes = (now - age * DAY_SECONDS for age in ages)
        files = list(zip(list_paths(arguments.directories), mtimes))
        # An import is in one shard. Another mount creates the parent, so that their shards differ.
        other_tree.mkdir()
        for index in range(arguments.imports):
            import_tree(tree / f"import-{index}", files[index :: arguments.imports])
        directories = [path.relative_to(tree) for path in tree.glob("*/*")]
        for unit in range(20):
            compile_through_cache(state, tree / "ccache", unit)
        for path in sorted((tree / "ccache").glob("*/*"))[::2]:
            os.utime(path, (now - 20 * DAY_SECONDS,) * 2)

        def find_files(root, *tests):
            def find_in(name):
                return run_command("find", name, "-type", "f", *tests, cwd=root).split()

            return {path for paths in map_concurrently(find_in, directories) for path in paths}

        expected = find_files(tree, "-mtime", "-7")
        # This makes the shards store each imported file, as they do a created one.
        policy = ["policy", "set", tree, "--expire-after=7d"]
        store_seconds, _ = measure_seconds(run_stripefold, *policy, "--dry-run")

        def expire_files():
            run_stripefold(*policy)
            run_stripefold("policy", "run", tree)

        def compile_unit(index):
            cache = (tree, other_tree)[index % 2] / "ccache"
            return measure_seconds(compile_through_cache, state, cache, generator.randrange(40))

        expiry, compiles = pool.submit(measure_seconds, expire_files), []
        while not expiry.done():
            compiles.append(compile_unit(len(compiles)))
        idle_compiles = [compile_unit(index) for index in range(50)]
        seconds, removed_count = expiry.result()[0], arguments.files - len(expected)
        assert find_files(other_tree) == expected, "the remaining files differ from those of find"
        print(
            f"expiry: {removed_count} files in {seconds:.1f} s, {removed_count / seconds:.0f}/s, "
            f"as find selects; first dry run {store_seconds:.1f} s; "
            f"{len(compiles)} correct compiles with {sum(is_hit for _, is_hit in compiles)} hits"
        )
        for label, results in [("during", compiles), ("after", idle_compiles)]:
            times = [duration * 1000 for duration, _ in results]
            figures = [statistics.median(times), max(times)]
            print_figures(f"compile {label}, median and maximum, ms", figures)


def measure_expiry():
    for seed in range(arguments.rounds):
        measure_expiry_round(seed)


def measure_copies():
    generator, paths = random.Random(0), list_paths(arguments.directories)
    with start_cluster() as (state, _):
        tree, export = state / "mnt0/tree", state / "export"
        import_tree(tree, ((path, 1_700_000_000) for path in paths))

        def locate_snapshot(mount_index, number):
            return f"{state}/mnt{mount_index}/tree@v{number}"

        run_stripefold("snapshot", "create", tree, "v0")
        full_export = ["snapshot", "export", locate_snapshot(1, 0), export]
        figures = {"full export": [measure_seconds(run_stripefold, *full_export)[0]]}
        generator.shuffle(paths)
        for number in range(1, arguments.rounds + 1):
            expected = []
            for index in range(CHANGE_COUNT):
                sign, path = "M+-"[index % 3], paths.pop() + ("", ".new", "")[index % 3]
                expected.append(f"{sign} {path}")
                if sign == "-":
                    (tree / path).unlink()
                    continue
                with open(tree / path, "a") as file:
                    file.write("change\n")
            # The diff and the export use different mounts, so neither profits from the other's reads.
            old, new = (locate_snapshot(1, number - age) for age in (1, 0))
            for label, command in [
                ("snapshot", ["create", tree, f"v{number}"]),
                ("diff", ["diff", locate_snapshot(0, number - 1), locate_snapshot(0, number)]),
                ("export", ["export", new, export, "--since", old]),
            ]:
                seconds, output = measure_seconds(run_stripefold, "snapshot", *command)
                figures.setdefault(label, []).append(seconds)
                if label == "diff":
                    lines = [line for line in output.splitlines() if not line.endswith("/")]
                    assert sorted(lines) == sorted(expected), f"the diff is {output}"
        for label, values in figures.items():
            print_figures(f"{label}, {arguments.directories} directories, s", values)
        source = run_stripefold("snapshot", "resolve", new)

        def compare_directory(name):
            return run_command("rsync", "-niac", "--delete", f"{source}/{name}", f"{export}/")

        differences = "".join(map_concurrently(compare_directory, os.listdir(source)))
        assert not differences, f"rsync reports {differences}"
        print("rsync -nac finds no difference", flush=True)


def count_idle_requests(state):
    """The requests of mount 1 in `IDLE_SECONDS`, by method."""
    status = json.loads(run_stripefold("local", "status", "--state-dir", state, "--json"))
    mount = next(process for process in status["processes"] if process["name"] == "mount-1")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    counts, pattern = {}, r'stripefold_rpc_client_requests_total\{.*method="(\w+)".*\} (\d+)'
    for sign, delay in [(-1, 5), (1, IDLE_SECONDS)]:
        time.sleep(delay)
        text = opener.open(f"http://{mount['metrics_address']}/metrics").read().decode()
        for method, count in re.findall(pattern, text):
            counts[method] = counts.get(method, 0) + sign * int(count)
    return {method: count for method, count in counts.items() if count}


def measure_waiters():
    with start_cluster() as (state, stack):
        (state / "mnt0/outputs").mkdir()
        (state / "mnt1/outputs").stat()
        print(f"requests in {IDLE_SECONDS} s without waiters:", count_idle_requests(state))
        paths = [f"{state}/mnt1/outputs/{index}" for index in range(WAITER_COUNT)]
        waiters = [start_daemon(stack, arguments.executable, "wait-for", path) for path in paths]
        print(f"with {WAITER_COUNT} waiters:", count_idle_requests(state))
        delays, temporary = [], state / "mnt0/outputs/temporary"
        for index, waiter in enumerate(waiters[:WAKE_COUNT]):
            temporary.write_text("output")
            assert waiter.poll() is None, f"waiter {index} has ended early"
            start = time.monotonic()
            temporary.rename(temporary.with_name(str(index)))
            assert waiter.wait() == 0, f"waiter {index} has failed"
            delays.append((time.monotonic() - start) * 1000)
        figures = [statistics.median(delays), max(delays)]
        print_figures("from the start of the rename to the exit, median and maximum, ms", figures)


PARTS = {
    "gateway": measure_gateway,
    "expiry": measure_expiry,
    "copies": measure_copies,
    "waiters": measure_waiters,
}
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("part", choices=PARTS)
parser.add_argument("--executable", default="target/release/stripefold", type=os.path.abspath)
parser.add_argument("--rounds", default=3, type=int)
parser.add_argument("--files", default=1_000_000, type=int)
parser.add_argument("--directories", default=1000, type=int)
parser.add_argument("--imports", default=40, type=int, help="subtrees for expiry")
parser.add_argument("--stream-size", default="1GiB")
arguments = parser.parse_args()
PARTS[arguments.part]()
