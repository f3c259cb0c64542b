#!/usr/bin/env bash
# Usage: scripts/benchmark.sh [SUITE...]
# Reproduces the figures of docs/performance.md under runs/benchmark. The suites are node, emulated, simulated, shapes,
# throughput, scale and endurance. All of them together take about four hours on 32 cores and need 70 GB of disk.
source "$(dirname "$0")/common.sh"

readonly output_directory=runs/benchmark
readonly mesh_scenarios=(nominal saturated huge_files narrow_mesh degraded policies small_flood steady)
read -ra seeds <<<"${SEEDS:-11 12 13}"

# write_scenario SEED NAME prints the scenario's directory.
write_scenario() {
  "$PYTHON" benchmarks/mesh/write_scenarios.py "$output_directory/scenarios" "$1" "$2"
  echo "$output_directory/scenarios/seed$1/$2"
}

# run_scenario GROUP SEED NAME COMMAND OPTION... A violated promise (exit code 1) appears in the table.
run_scenario() {
  local scenario
  scenario=$(write_scenario "$2" "$3")
  build/release/crossflow "$4" "$scenario" --output "$output_directory/runs/$1/$3/seed$2" "${@:5}" || (($? == 1))
}

run_node_suite() {
  "$PYTHON" benchmarks/node/node_targets.py --repeats 3 | tee "$output_directory/node.jsonl"
  build/release/link_benchmarks
  build/release/control_benchmarks
}

run_emulated_suite() {
  for seed in "${seeds[@]}"; do
    for name in saturated huge_files degraded steady; do run_scenario emulated "$seed" "$name" emulate --scale 0.02; done
    for name in nominal narrow_mesh policies small_flood faults; do
      run_scenario emulated "$seed" "$name" emulate --scale 0.01
    done
  done
  "$PYTHON" benchmarks/recovery/measure_recovery.py emulate "$(write_scenario "${seeds[0]}" saturated)" \
    --output "$output_directory/recovery" --scale 0.01 || (($? == 1))
}

run_simulated_suite() {
  local simulate=(simulate --no-payload --scale 0.02)
  for seed in "${seeds[@]}"; do
    for routing in bargaining ecmp shortest-path; do
      for name in "${mesh_scenarios[@]}"; do run_scenario "$routing" "$seed" "$name" "${simulate[@]}" --routing "$routing"; done
    done
    for coding in none end-to-end; do run_scenario "coding-$coding" "$seed" nominal "${simulate[@]}" --coding "$coding"; done
  done
}

run_shapes_suite() {
  for name in domains_of_15 domains_of_200 four_antennas long_fades cut_off_region; do
    run_scenario shapes "${seeds[0]}" "$name" simulate --no-payload --scale 0.02
  done
  for name in small narrow_uplinks small_buffers; do run_scenario shapes "${seeds[0]}" "$name" simulate --no-payload; done
  run_scenario full-rate "${seeds[0]}" saturated simulate --no-payload --duration 20 --drain 0
}

run_throughput_suite() {
  for scale in 0.35 0.48 0.6; do
    for name in steady steady_mtu_9000; do
      run_scenario "throughput-$scale" "${seeds[0]}" "$name" emulate --scale "$scale" --duration 60 --drain 20
    done
  done
}

run_scale_suite() {
  for name in small saturated giant; do
    run_scenario scale "${seeds[0]}" "$name" simulate --no-payload --scale 0.01 --duration 70
  done
}

run_endurance_suite() {
  run_scenario endurance "${seeds[0]}" orbit simulate --no-payload --scale 0.01
  run_scenario endurance "${seeds[0]}" soak emulate --scale 0.02
  build/release/crossflow simulate scenarios/large-file --output "$output_directory/runs/endurance/large-file/seed1"
}

(($# > 0)) || set -- node emulated simulated shapes throughput scale endurance
for suite in "$@"; do
  declare -F "run_${suite}_suite" >/dev/null || { echo "Unknown suite '$suite'; see the top of $0." >&2 && exit 2; }
done
install_packages build test benchmark
cmake --preset release --log-level=WARNING -DCROSSFLOW_BUILD_TESTS=ON
cmake --build --preset release --parallel "$(get_job_count)"
mkdir -p "$output_directory"
for suite in "$@"; do "run_${suite}_suite"; done
"$PYTHON" benchmarks/mesh/summarize_runs.py "$output_directory/runs" --plots "$output_directory"
