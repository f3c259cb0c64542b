#!/usr/bin/env bash
# Runs the crossflow binary under the sanitizers (docs/testbed.md). Usage: scripts/sanitize.sh [thread|address]
# JOBS limits the parallel compilers and simulations.
source "$(dirname "$0")/common.sh"

readonly job_count=${JOBS:-$(get_job_count)}

build_binary() {
  install_packages build test sanitize
  cmake --preset "$1" --log-level=WARNING >/dev/null
  cmake --build --preset "$1" --parallel "$job_count" --target crossflow "${@:2}"
}

run_thread_sanitizer() {
  build_binary tsan daemon_udp_tests impairment_proxy
  # The tests kill nodes and discard their output, so each process writes its reports to a file.
  local directory=$PWD/build/tsan/run exit_code=0
  rm -rf "$directory"
  mkdir "$directory"
  local -x TSAN_OPTIONS="log_path='$directory/report'" CROSSFLOW_BINARY=$PWD/build/tsan/crossflow

  "$CROSSFLOW_BINARY" simulate scenarios/demo --scale 0.002 --threads 4 --quiet -o "$directory/simulation" ||
    exit_code=1
  build/tsan/daemon_udp_tests || exit_code=1
  # Enough traffic to start the lanes.
  "$PYTHON" benchmarks/node/chain_rates.py --cases direct --file-bytes 30000000 || exit_code=1
  "$PYTHON" -m pytest --numprocesses $(((job_count + 1) / 2)) tests/system/test_{api,client,fleet_policy,promise_audit,watch}.py \
    tests/system/test_emulate.py::test_files_are_released_once_although_every_role_is_killed || exit_code=1
  if compgen -G "$directory/report.*"; then
    cat "$directory"/report.* >&2
    exit_code=1
  fi
  return $exit_code
}

# The fuzz preset has ASan and UBSan, and shares its objects with scripts/fuzz.sh.
run_address_sanitizer() {
  build_binary fuzz
  UBSAN_OPTIONS=print_stacktrace=1 build/fuzz/crossflow simulate-faults --count 100 --threads "$job_count"
}

case ${1:-all} in
  thread) run_thread_sanitizer ;;
  address) run_address_sanitizer ;;
  all)
    run_thread_sanitizer
    run_address_sanitizer
    ;;
  *)
    echo "Usage: scripts/sanitize.sh [thread|address]" >&2
    exit 2
    ;;
esac
