#include "testbed/emulator/store_observer.hpp"

#include "base/file_system/file_hash.hpp"

namespace crossflow {

Result<> hash_released_file(File& file, ObservedRelease& release) {
  ASSIGN_OR_RETURN(release.size_bytes, file.get_size());
  ASSIGN_OR_RETURN(release.sha256, compute_file_sha256(file, 0, release.size_bytes));
  return {};
}

}  // namespace crossflow
