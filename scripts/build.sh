#!/usr/bin/env bash
# Installs missing packages and builds crossflow, crossflow-flight and crossflow-testbed in build/release.
source "$(dirname "$0")/common.sh"

install_packages build
# An existing build directory keeps its settings, so alternating with scripts/test.sh rebuilds nothing.
[[ -f build/release/build.ninja ]] || cmake --preset release --log-level=WARNING -DCROSSFLOW_BUILD_TESTS=OFF
cmake --build --preset release --parallel "$(get_job_count)" --target crossflow crossflow-flight
