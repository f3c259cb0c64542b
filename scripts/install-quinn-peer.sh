#!/usr/bin/env bash
# Builds the QUIC peer of the benchmarks as build/quinn/quinn_transfer. It needs cargo 1.85 or later on PATH.
# The crates are Debian 13's, from this machine's Debian mirror. They are unpacked below build/, not installed.
source "$(dirname "$0")/common.sh"

readonly directory=$PWD/build/quinn
readonly registry=$directory/packages/usr/share/cargo/registry
readonly crates=(bytes libc quinn tokio)

if ! command -v cargo >/dev/null; then
  echo "Cannot build the QUIC peer: cargo is not on PATH." >&2
  exit 1
fi

run_private_apt() {
  apt-get -qq -o "Dir::Etc::SourceList=$directory/sources.list" -o Dir::Etc::SourceParts=- -o APT::Sandbox::User="$(id -un)" \
    -o "Dir::State=$directory/state" -o "Dir::State::status=/dev/null" -o "Dir::Cache=$directory/state" "$@"
}

unpack_crates() {
  local mirror packages archive
  # shellcheck disable=SC2016  # apt-get expands the field.
  mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' | grep '/debian/$' | sort -u | tail -n 1)
  mkdir -p "$directory"/{state/lists/partial,archives}
  echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror trixie main" >"$directory/sources.list"
  run_private_apt update
  mapfile -t packages < <(printf 'librust-%s-dev\n' "${crates[@]}")
  mapfile -t packages < <(run_private_apt install --simulate --no-install-recommends "${packages[@]}" |
    awk '$1 == "Inst" && $2 ~ /^librust-/ {print $2}')
  (cd "$directory/archives" && run_private_apt download "${packages[@]}")
  for archive in "$directory"/archives/*.deb; do dpkg-deb --extract "$archive" "$directory/packages"; done
  # Full GSO batches, as a node sends them. Quinn has no setting for these limits.
  sed -i -E 's/(const MAX_TRANSMIT_SEGMENTS: usize =) 10;/\1 44;/; s/(const MAX_TRANSMIT_DATAGRAMS: usize =) 20;/\1 88;/' \
    "$registry"/quinn-0.*/src/connection.rs "$registry"/quinn-proto-*/src/connection/mod.rs
  touch "$directory/unpacked"
}

[[ -e $directory/unpacked ]] || unpack_crates
# Cargo writes its lock file beside the manifest.
mkdir -p "$directory/source" && cp -rpT benchmarks/node/quinn_transfer "$directory/source"
cargo build --quiet --offline --release --manifest-path "$directory/source/Cargo.toml" \
  --config 'source.crates-io.replace-with="debian"' --config "source.debian.directory=\"$registry\""
cp "$directory/source/target/release/quinn_transfer" "$directory/"
