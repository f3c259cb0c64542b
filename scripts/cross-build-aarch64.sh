#!/usr/bin/env bash
# Cross-builds build/aarch64/crossflow{,-flight,-testbed}, and runs the coding, crypto and wire tests under qemu-user.
source "$(dirname "$0")/common.sh"

readonly SYSROOT=$PWD/build/aarch64-sysroot

# Downloads the arm64 libraries with an APT state of their own, so that the host's packages do not change.
unpack_sysroot() {
  local state_directory=$PWD/build/aarch64-apt packages archive link
  local options=(-qq -o APT::Architecture=arm64 -o APT::Architectures=arm64 -o "Dir::State=$state_directory"
    -o "Dir::State::status=$state_directory/status" -o "Dir::Cache=$state_directory")
  mapfile -t packages < <(read_package_lists build test | grep -e '-dev')
  mkdir -p "$state_directory"/{lists,archives}/partial
  touch "$state_directory/status"
  apt-get "${options[@]}" update
  apt-get "${options[@]}" satisfy --download-only --no-install-recommends libc6-dev libstdc++6 "${packages[@]}"
  for archive in "$state_directory"/archives/*.deb; do dpkg-deb --extract "$archive" "$state_directory/root"; done
  # An absolute symbolic link would lead to the host's library.
  find "$state_directory/root" -lname '/*' | while read -r link; do
    ln --symbolic --force --relative --no-dereference "$state_directory/root$(readlink "$link")" "$link"
  done
  mv "$state_directory/root" "$SYSROOT"
  rm -r "$state_directory"
}

install_packages build aarch64
[[ -d $SYSROOT ]] || unpack_sysroot
cmake --preset aarch64 --log-level=WARNING
cmake --build --preset aarch64 --parallel "$(get_job_count)" \
  --target crossflow crossflow-flight coding_tests crypto_tests wire_tests

for module in coding crypto wire; do qemu-aarch64 -L "$SYSROOT" "build/aarch64/${module}_tests" --gtest_brief=1; done
for program in crossflow{,-flight,-testbed}; do qemu-aarch64 -L "$SYSROOT" "build/aarch64/$program" --version; done
