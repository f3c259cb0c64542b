#!/usr/bin/env bash
# Installs missing packages, builds, and runs 40 satellites as real processes with link changes, loss and one crash.
source "$(dirname "$0")/common.sh"

scripts/build.sh
cat <<'TEXT'

Forty satellites hold imagery of five tenants and send it to eight ground stations over laser links that
change and lose 1-10% of their packets. Each node is a real process. The busiest satellite crashes after 10 s.
Rates and file sizes are a hundredth of the real ones.

TEXT
build/release/crossflow emulate scenarios/demo --output runs/demo --scale 0.01 --warm-up 2
build/release/crossflow report runs/demo
