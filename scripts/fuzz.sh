#!/usr/bin/env bash
# Runs each fuzz target, or the named ones, for SECONDS under ASan and UBSan (docs/testbed.md).
# The corpus in build/fuzz/corpus persists between runs. JOBS limits the parallel compilers and targets.
source "$(dirname "$0")/common.sh"

if [[ ! ${1:-} =~ ^[1-9][0-9]*$ ]]; then
  echo "Usage: scripts/fuzz.sh SECONDS [TARGET...]" >&2
  exit 2
fi
readonly duration_s=$1 job_count=${JOBS:-$(get_job_count)}
targets=("${@:2}")

# run_target SECONDS TARGET prints one line. `edges` counts the instrumented control-flow edges that the corpus reaches.
run_target() {
  local log=build/fuzz/findings/$2.log is_entropic=1
  # Whole nodes have 60,000 features, whose entropy schedule takes up to a quarter of the time (journal/key-review.md).
  [[ $2 != peer_* && $2 != node_state_files ]] || is_entropic=0
  if UBSAN_OPTIONS=print_stacktrace=1 build/fuzz/crossflow_fuzzer "--target=$2" "-max_total_time=$1" -max_len=8192 \
    -timeout=30 "-entropic=$is_entropic" "-artifact_prefix=build/fuzz/findings/$2-" "build/fuzz/corpus/$2" \
    &>"$log"; then
    awk -v name="$2" '$2 == "DONE" { printf "%-24s %9d executions %6d edges\n", name, substr($1, 2), $4 }' "$log"
  else
    printf '%-24s FAILED, see %s\n' "$2" "$log"
    return 1
  fi
}
export -f run_target

install_packages build test sanitize
cmake --preset fuzz --log-level=WARNING >/dev/null
cmake --build --preset fuzz --parallel "$job_count" --target crossflow_fuzzer
mkdir -p build/fuzz/findings
build/fuzz/crossflow_fuzzer --write-seeds=build/fuzz/corpus
((${#targets[@]} > 0)) || mapfile -t targets < <(ls build/fuzz/corpus)
printf '%s\n' "${targets[@]}" | xargs -n 1 -P "$job_count" bash -c 'run_target "$@"' bash "$duration_s" || exit 1
