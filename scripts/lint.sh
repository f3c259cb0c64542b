#!/usr/bin/env bash
# Usage: scripts/lint.sh [PATH...]
# Checks the format, lint rules and Python types of all code, or of the given paths. Run scripts/test.sh first:
# clang-tidy needs its compile commands and generated headers.
source "$(dirname "$0")/common.sh"

install_packages lint
paths=("$@")
failed_tools=()

# run_tool NAME FILE_PATTERN XARGS_ARGUMENT... runs a command on the files that match, and records a failure.
run_tool() {
  local name=$1 file_pattern=$2
  shift 2
  echo "== $name"
  git ls-files --cached --others --exclude-standard -- "${paths[@]}" | { grep -P "$file_pattern" || true; } |
    xargs --no-run-if-empty --delimiter='\n' "$@" || failed_tools+=("$name")
}

run_tool clang-format '\.[ch]pp$' clang-format-19 --dry-run --Werror
run_tool flake8 '\.py$' "$PYTHON" -m flake8
run_tool mypy '^(?!tests/).*\.py$' "$PYTHON" -m mypy
# The build reports compiler warnings, and some of its flags are unknown to Clang.
run_tool clang-tidy '\.cpp$' --max-procs="$(get_job_count)" --max-args=1 \
  clang-tidy-19 --quiet -p build/release --extra-arg=-w --extra-arg=-fno-caret-diagnostics

if ((${#failed_tools[@]} > 0)); then
  echo "Lint failed: ${failed_tools[*]}" >&2
  exit 1
fi
