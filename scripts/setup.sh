# shellcheck shell=bash
# Functions that install missing tools. Sourced by the other scripts, in the repository's root.

PATH="$PATH:${CARGO_HOME:-$HOME/.cargo}/bin"

# Installs those of the given Debian packages that are missing.
install_packages() {
    if ! command -v apt-get >/dev/null; then
        echo "This system has no apt-get. Make sure that it has the equivalents of: $*" >&2
        return
    fi
    local package missing=() sudo=()
    for package in "$@"; do
        [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
            missing+=("$package")
    done
    ((${#missing[@]})) || return 0
    ((EUID == 0)) || sudo=(sudo)
    echo "Installing ${missing[*]}" >&2
    # One unreachable third-party source must not prevent the installation.
    "${sudo[@]}" apt-get update -qq || true
    "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive \
        apt-get install -y -qq --no-install-recommends "${missing[@]}"
}

# Makes `cargo` a toolchain of at least the workspace's rust-version.
install_rust() {
    local required installed
    required=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
    installed=$(cargo --version 2>/dev/null | cut -d ' ' -f 2) || true
    printf '%s\n' "$required" "$installed" | sort -CV && return
    if ! command -v rustup >/dev/null; then
        install_packages curl ca-certificates
        curl --proto '=https' -sSf https://sh.rustup.rs |
            sh -s -- -y --no-modify-path --default-toolchain "$required"
    fi
    rustup toolchain install "$required"
    PATH="$(dirname "$(rustup which --toolchain "$required" cargo)"):$PATH"
}

install_build_tools() {
    install_packages gcc libc6-dev fuse3
    install_rust
}

# Installs NAME@VERSION from crates.io unless the program NAME exists.
install_crate() {
    command -v "${1%@*}" >/dev/null || cargo install --locked "$1"
}

# Installs the given NAME==VERSION requirements below target/, unless it has the same ones.
# PYTHON_DIRECTORY names the directory there.
install_python_packages() {
    local directory=$PWD/target/${PYTHON_DIRECTORY:-python} requirements
    export PYTHONPATH=$directory/packages
    requirements="$(python3 --version) $*"
    [[ $(cat "$directory/requirements" 2>/dev/null) == "$requirements" ]] && return
    rm -rf "$directory"
    python3 -m venv "$directory/installer"
    "$directory/installer/bin/pip" install --quiet --target "$PYTHONPATH" "$@"
    echo "$requirements" >"$directory/requirements"
}

# Only unpacks the package, since installing it would start a Prometheus server.
install_promtool() {
    local directory=$PWD/target/prometheus
    PATH="$PATH:$directory/usr/bin"
    command -v promtool >/dev/null && return
    mkdir -p "$directory"
    # From Debian 13 on, it has its own package.
    (cd "$directory" && { apt-get download promtool 2>/dev/null || apt-get download prometheus; })
    dpkg-deb --extract "$directory"/*.deb "$directory"
}
