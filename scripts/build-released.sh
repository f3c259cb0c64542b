#!/usr/bin/env bash
# Builds build/released/COMMIT/crossflow from the Git history, for each release that changed a storage format.
# tests/system/test_upgrade.py opens what these executables write.
source "$(dirname "$0")/common.sh"

readonly RELEASED_COMMITS=(1402ec3 1357db8 eda05ab a541ae8)

if [[ $(git rev-parse --is-shallow-repository) != false ]]; then
  echo "Cannot build the earlier releases: this copy lacks the Git history that holds them." >&2
  exit 1
fi
install_packages build
for commit in "${RELEASED_COMMITS[@]}"; do
  directory=build/released/$commit
  [[ -x $directory/crossflow ]] && continue
  mkdir -p "$directory/source"
  git archive "$commit" | tar --extract --directory="$directory/source"
  cmake -S "$directory/source" --preset release --log-level=WARNING -DCROSSFLOW_BUILD_TESTS=OFF
  cmake --build "$directory/source/build/release" --parallel "$(get_job_count)" --target crossflow
  mv "$directory/source/build/release/crossflow" "$directory"
  rm -r "$directory/source"
done
