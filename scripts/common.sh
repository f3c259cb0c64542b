# Functions that the scripts share. Sourcing this file changes to the repository's root directory.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# Debian's interpreter is the one that finds Debian's Python packages.
readonly PYTHON=/usr/bin/python3

# With relative paths, all checkouts share the compiler cache.
export CCACHE_BASEDIR=$PWD

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# read_package_lists NAME... prints the entries of each scripts/packages-NAME.txt.
read_package_lists() {
  local name
  for name in "$@"; do sed -E '/^\s*(#|$)/d' "scripts/packages-$name.txt"; done
}

# install_packages NAME... installs the missing packages of each scripts/packages-NAME.txt.
install_packages() {
  local packages actions confirmation=(--yes)
  mapfile -t packages < <(read_package_lists "$@")
  if ! command -v apt-get >/dev/null; then
    echo "apt-get was not found. Assuming that the equivalents of scripts/packages-*.txt are installed." >&2
    return
  fi
  if actions=$(apt-get satisfy --simulate --no-install-recommends "${packages[@]}" 2>&1); then
    grep -q '^Inst ' <<<"$actions" || return 0
    # Two Boost versions conflict, so an installation can remove packages. An interactive user confirms that.
    if [[ -t 0 ]] && grep -q '^Remv ' <<<"$actions"; then confirmation=(); fi
  fi
  echo "Installing missing Debian packages ($*)."
  run_as_root apt-get update -qq
  run_as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get satisfy -q "${confirmation[@]}" --no-install-recommends "${packages[@]}"
}

# Prints the number of parallel jobs: one per core, and at most one per 1.5 GiB of memory.
get_job_count() {
  awk -v core_count="$(nproc)" '/^MemTotal:/ {
    limit = int($2 / 1572864)
    print (limit < 1 ? 1 : limit < core_count ? limit : core_count)
  }' /proc/meminfo
}
