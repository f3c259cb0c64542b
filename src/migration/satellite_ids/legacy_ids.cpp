#include "migration/satellite_ids/legacy_ids.hpp"

#include <fmt/format.h>

#include <fstream>

namespace crossflow {

std::string derive_legacy_file_id(std::string_view node_name, std::string_view name, std::uint64_t size,
                                  Duration modification_time, const std::optional<Digest>& content_hash) {
  constexpr std::size_t kIdLength = 32;
  const std::string identity = fmt::format("{}\n{}\n{}\n{}{}", node_name, name, size, modification_time.count(),
                                           content_hash ? to_hex(*content_hash) : "");
  return to_hex(compute_sha256(as_byte_view(identity))).substr(0, kIdLength);
}

std::string read_legacy_state_id(const std::string& state_directory) {
  std::string id;
  std::ifstream(state_directory + "/state.id") >> id;
  return id;
}

}  // namespace crossflow
