#!/usr/bin/env bash
# Usage: scripts/benchmark.sh [SUITE...]
# Reproduces the figures of docs/performance.md. The suites are node, store, peers, emulated, recovery, simulated, targets,
# links, fleets, shapes, throughput, scale, endurance and operator. Together they take about four hours on 32 cores and
# need 70 GB of disk. The suite peers also needs cargo.
#
# Environment variables:
#   OUTPUT_DIRECTORY  default runs/benchmark
#   SEEDS             default "45 46 47"
#   SCENARIOS         a regular expression that selects scenarios by name; default all
#   SCALE             of the emulated suite; default 0.02, and 0.01 needs half the disk and 8 cores
#   JOB_COUNT         simulations that run at once; default one per core
#   SKIP_BUILD        if set, build/release is used as it is
source "$(dirname "$0")/common.sh"

readonly output_directory=${OUTPUT_DIRECTORY:-runs/benchmark}
readonly mesh_scenarios=(nominal saturated huge_files narrow_mesh degraded policies small_flood steady)
readonly variant_scenarios=(cut_off_region long_fades urgent degraded_small_buffers fast_crosslinks huge_beside_small coordinator_loss)
readonly quarter_scenarios=(quarter_{steady,nominal,saturated,narrow_mesh,degraded,long_fades,cut_off_region,throttled_region,separate_planes})
read -ra seeds <<<"${SEEDS:-45 46 47}"
job_count=${JOB_COUNT:-$(get_job_count)}
running_count=0
# A simulation is about a fifth faster with these settings of malloc (journal/simulator.md).
readonly simulation_tunables=glibc.malloc.tcache_count=65535:glibc.malloc.hugetlb=1

is_selected() { [[ $1 =~ ^(${SCENARIOS:-.*})$ ]]; }

# write_scenario SEED NAME prints the scenario's directory. Running simulations share it, so it is written only once.
write_scenario() {
  local directory=$output_directory/scenarios/seed$1/$2
  [[ -d $directory ]] || "$PYTHON" benchmarks/mesh/write_scenarios.py "$output_directory/scenarios" "$1" "$2"
  echo "$directory"
}

# run_scenario GROUP SEED NAME COMMAND OPTION... A violated promise (exit code 1) appears in the table.
run_scenario() {
  is_selected "$3" || return 0
  local scenario
  scenario=$(write_scenario "$2" "$3")
  build/release/crossflow "$4" "$scenario" --output "$output_directory/runs/$1/$3/seed$2" --quiet "${@:5}" || (($? == 1))
}

# wait_for_simulations COUNT returns when at most COUNT simulations are running.
wait_for_simulations() {
  for (( ; running_count > $1; --running_count)); do wait -n; done
}

# start_simulation GROUP SEED NAME OPTION... runs on one core in the background.
start_simulation() {
  is_selected "$3" || return 0
  write_scenario "$2" "$3" >/dev/null
  wait_for_simulations $((job_count - 1))
  GLIBC_TUNABLES=$simulation_tunables run_scenario "${@:1:3}" simulate --no-payload --threads 1 "${@:4}" &
  ((++running_count))
}

run_node_suite() {
  local node_targets=("$PYTHON" benchmarks/node/node_targets.py --repeats 3)
  "${node_targets[@]}" | tee "$output_directory/node.jsonl"
  "${node_targets[@]}" --cases file relay relay_portable --warmup-bytes 1000000000 |
    tee "$output_directory/node-warm.jsonl"
  "$PYTHON" benchmarks/node/chain_rates.py --repeats 3 | tee "$output_directory/chain.jsonl"
  build/release/link_benchmarks
  build/release/control_benchmarks
}

run_peers_suite() {
  scripts/install-quinn-peer.sh
  "$PYTHON" benchmarks/node/compare_peers.py --repeats 3 | tee "$output_directory/peers.jsonl"
}

run_store_suite() {
  scripts/install-minio.sh
  "$PYTHON" benchmarks/store/store_targets.py --repeats 3 | tee "$output_directory/store.jsonl"
  "$PYTHON" benchmarks/store/sustained_load.py | tee "$output_directory/sustained.jsonl"
  "$PYTHON" benchmarks/store/huge_file.py | tee "$output_directory/huge_file.jsonl"
  "$PYTHON" benchmarks/mesh/hard_traffic.py --seed "${seeds[0]}" | tee "$output_directory/hard_traffic.jsonl"
}

run_emulated_suite() {
  for seed in "${seeds[@]}"; do
    for name in "${mesh_scenarios[@]}"; do run_scenario emulated "$seed" "$name" emulate --scale "${SCALE:-0.02}"; done
  done
}

run_recovery_suite() {
  for seed in "${seeds[@]}"; do run_scenario emulated "$seed" faults emulate --scale 0.01; done
  is_selected saturated || return 0
  "$PYTHON" benchmarks/recovery/measure_recovery.py emulate "$(write_scenario "${seeds[0]}" saturated)" \
    --output "$output_directory/recovery" --scale 0.01 || (($? == 1))
}

run_simulated_suite() {
  for seed in "${seeds[@]}"; do
    for name in "${mesh_scenarios[@]}" "${variant_scenarios[@]}" "${quarter_scenarios[@]}"; do
      start_simulation bargaining "$seed" "$name" --scale 0.02
    done
  done
  for routing in backpressure ecmp; do
    for name in "${mesh_scenarios[@]}"; do
      start_simulation "$routing" "${seeds[0]}" "$name" --scale 0.02 --routing "$routing"
    done
  done
  for coding in none end-to-end; do
    start_simulation "coding-$coding" "${seeds[0]}" nominal --scale 0.02 --coding "$coding"
  done
}

run_targets_suite() {
  local tenfold_scenarios=(tenfold_{steady,saturated,burst,outage})
  for seed in "${seeds[@]}"; do
    for name in "${mesh_scenarios[@]}" "${variant_scenarios[@]}" tenfold_bytes; do
      start_simulation targets "$seed" "$name" --scale 0.1
    done
  done
  start_simulation full-rate "${seeds[0]}" degraded_small_buffers --duration 62 --drain 0
  for seed in "${seeds[@]}"; do
    "$PYTHON" benchmarks/mesh/write_tenfold_scenarios.py "$output_directory/scenarios" "$seed" "${tenfold_scenarios[@]}"
    for name in "${tenfold_scenarios[@]}"; do start_simulation tenfold "$seed" "$name" --scale 0.01; done
  done
}

run_links_suite() {
  local scenarios=$output_directory/scenarios link_scenarios
  for seed in "${seeds[@]}"; do
    link_scenarios=$("$PYTHON" benchmarks/mesh/write_link_scenarios.py "$scenarios" "$seed")
    "$PYTHON" benchmarks/mesh/write_urgent_scenarios.py "$(write_scenario "$seed" nominal)" "$scenarios/seed$seed"
    for option in coding=recode coding=none path-count=1; do
      start_simulation "links-$option" "$seed" nominal --duration 20 --drain 1 "--$option"
      for name in small_files{,_killed}; do start_simulation "links-$option" "$seed" "$name" --drain 5 "--$option"; done
    done
    for name in large_files{,_killed}; do start_simulation links "$seed" "$name" --scale 0.02 --drain 10; done
    for name in $link_scenarios; do start_simulation links "$seed" "$name"; done
  done
  is_selected relay_delay || return 0
  build/release/link_benchmarks --benchmark_filter=relay_delay
}

run_fleets_suite() {
  build/release/crossflow simulate-fleets --count 1000 --threads "$job_count" >"$output_directory/fleets.txt" || (($? == 1))
  tail -n 30 "$output_directory/fleets.txt"
}

run_shapes_suite() {
  start_simulation full-rate "${seeds[0]}" saturated --duration 20 --drain 0
  for name in small narrow_uplinks small_buffers; do start_simulation shapes "${seeds[0]}" "$name"; done
  for name in domains_of_15 domains_of_200 four_antennas; do
    start_simulation shapes "${seeds[0]}" "$name" --scale 0.02
  done
  for seed in "${seeds[@]}"; do
    for name in four_stations isolated_domain; do
      start_simulation shapes "$seed" "$name" --scale 0.02
    done
  done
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
  is_selected large-file || return 0
  build/release/crossflow simulate scenarios/large-file --output "$output_directory/runs/endurance/large-file/seed1"
}

run_operator_suite() {
  "$PYTHON" benchmarks/fleet/measure_import.py
  "$PYTHON" benchmarks/fleet/measure_spread.py --plan-days 7
  build/release/fleet_benchmarks --benchmark_filter=operate_fleet
  for scale in 1 10; do "$PYTHON" benchmarks/commands/measure_commands.py --scale "$scale"; done
  "$PYTHON" benchmarks/releases/measure_large_catalog.py
  for run in steady_fiftieth_bytes:1 "saturated:${SCALE:-0.02}"; do
    is_selected "${run%:*}" || continue
    run_scenario operator "${seeds[0]}" "${run%:*}" emulate --scale "${run#*:}" --duration 90 --drain 0 &
    "$PYTHON" benchmarks/fleet/measure_operations.py "$output_directory/runs/operator/${run%:*}/seed${seeds[0]}"
    wait $!
  done
  build/release/storage_benchmarks
}

(($# > 0)) ||
  set -- node store peers emulated recovery simulated targets links fleets shapes throughput scale endurance operator
for suite in "$@"; do
  declare -F "run_${suite}_suite" >/dev/null || { echo "Unknown suite '$suite'; see the top of $0." >&2 && exit 2; }
done
if [[ -z ${SKIP_BUILD:-} ]]; then
  install_packages build test benchmark
  cmake --preset release --log-level=WARNING -DCROSSFLOW_BUILD_TESTS=ON
  cmake --build --preset release --parallel "$(get_job_count)"
fi
mkdir -p "$output_directory"
for suite in "$@"; do
  "run_${suite}_suite"
  wait_for_simulations 0
done
"$PYTHON" benchmarks/mesh/summarize_runs.py "$output_directory/runs" --plots "$output_directory"
