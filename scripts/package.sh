#!/usr/bin/env bash
# Builds the Debian packages build/release/{crossflow,crossflow-flight,crossflow-testbed}_VERSION_ARCHITECTURE.deb.
source "$(dirname "$0")/common.sh"

install_packages package
scripts/build.sh
cpack --config build/release/CPackConfig.cmake -B build/release
