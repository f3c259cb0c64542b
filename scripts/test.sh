#!/usr/bin/env bash
# Installs missing packages, builds everything and the earlier releases, and runs all tests.
source "$(dirname "$0")/common.sh"

skipped_tests=()

# set_up SCRIPT TESTS runs SCRIPT, without which TESTS skip themselves. With CI=true, its failure ends the run.
set_up() {
  "$1" && return
  [[ ${CI:-} != true ]] || exit 1
  skipped_tests+=("The $2 were skipped, because $1 failed.")
}

install_packages build test
set_up scripts/install-minio.sh "S3 tests"
set_up scripts/install-promtool.sh "tests of the alerting rules"
set_up scripts/build-released.sh "upgrade tests"
cmake --preset release --log-level=WARNING -DCROSSFLOW_BUILD_TESTS=ON
cmake --build --preset release --parallel "$(get_job_count)"

ctest --test-dir build/release --parallel "$(get_job_count)" --output-on-failure --no-tests=error --progress
"$PYTHON" -m pytest --numprocesses $((($(get_job_count) + 1) / 2)) # Each test runs several nodes.
"$PYTHON" tests/system/audit_promises.py --only-shares
for message in "${skipped_tests[@]}"; do echo "$message"; done
