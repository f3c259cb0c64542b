#!/usr/bin/env bash
# Shows that the tests can fail. Applies each named patch of tests/planted_defects (default: all) to a copy of the tree.
# The patch's "Check:" command must pass without the patch, and fail with it, printing a match of "Expect:".
source "$(dirname "$0")/common.sh"

patch_directory=$PWD/tests/planted_defects
work_directory=$PWD/build/planted-defects

# Builds the check's executable, and stops the script if that fails. Then returns the status of the check.
run_check() {
  local log_path=$1 check
  read -ra check <<<"$2"
  local target=${check[0]} program=("build/release/${check[0]}")
  if [[ $target == *.py ]]; then
    program=("$PYTHON" "tests/system/$target")
    [[ $target != test_* ]] || program=("$PYTHON" -m pytest "tests/system/$target")
    target=crossflow
  fi
  cmake --build --preset release --parallel "$(get_job_count)" --target "$target" >"$log_path" ||
    { cat "$log_path" >&2 && exit 1; }
  "${program[@]}" "${check[@]:1}" >"$log_path" 2>&1
}

install_packages build test
rm -rf "$work_directory"
mkdir -p "$work_directory/source"
tar --create --exclude=./build --exclude=./.git . | tar --extract --directory="$work_directory/source"
cd "$work_directory/source"
cmake --preset release --log-level=WARNING >/dev/null

names=("$@")
((${#names[@]} > 0)) || mapfile -t names < <(basename --suffix=.patch "$patch_directory"/*.patch)
declare -A passed_checks
missed_count=0
for name in "${names[@]}"; do
  patch_path=$patch_directory/$name.patch
  log_path=$work_directory/$name.log
  check=$(sed -n 's/^Check: //p' "$patch_path")
  expected_pattern=$(sed -n 's/^Expect: //p' "$patch_path")
  if [[ -z ${passed_checks[$check]:-} ]] && ! run_check "$log_path" "$check"; then
    echo "'$check' fails without a defect; see $log_path" >&2
    exit 1
  fi
  passed_checks[$check]=true

  patch --quiet --forward --strip=1 <"$patch_path"
  if ! run_check "$log_path" "$check" && evidence=$(grep -E --max-count=1 "$expected_pattern" "$log_path"); then
    printf 'caught  %s, by %s\n      %s\n        %s\n' "$name" "$check" "$evidence" "$(tail -n 1 "$log_path")"
  else
    echo "MISSED  $name; see $log_path"
    ((++missed_count))
  fi
  patch --quiet --reverse --strip=1 <"$patch_path"
done
((missed_count == 0))
