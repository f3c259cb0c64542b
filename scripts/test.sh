#!/usr/bin/env bash
# Installs missing packages, builds everything, and runs the unit tests and the tests of the real binary.
source "$(dirname "$0")/common.sh"

install_packages build test
cmake --preset release --log-level=WARNING -DCROSSFLOW_BUILD_TESTS=ON
cmake --build --preset release --parallel "$(get_job_count)"

has_minio=true
scripts/install-minio.sh || has_minio=false
scripts/install-promtool.sh || echo "The tests of the alerting rules are skipped."
ctest --test-dir build/release --parallel "$(get_job_count)" --output-on-failure --no-tests=error --progress
"$PYTHON" -m pytest --numprocesses $((($(get_job_count) + 1) / 2)) # Each test runs several nodes.
$has_minio || echo "The S3 tests were skipped because MinIO could not be installed (see scripts/install-minio.sh)."
