#include "ground/store/store_backend.hpp"

namespace crossflow {

Result<std::string> StoreBackend::register_record(const std::string& key, const std::string& text) {
  const Result<> result = create_record(key, text);
  if (result) return text;
  RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, result));
  ASSIGN_OR_RETURN(auto registered_text, read_record(key));
  if (!registered_text) return make_error(ErrorCode::Unavailable, "another ground node has just removed {}", key);
  return std::move(*registered_text);
}

Result<> StoreBackend::remove_records(std::span<const std::string> keys) {
  for (const std::string& key : keys) RETURN_IF_ERROR(remove_record(key));
  return {};
}

Result<> check_staged_size(File& content, const Attempt& attempt, std::uint64_t expected_size) {
  ASSIGN_OR_RETURN(const std::uint64_t size, content.get_size());
  if (size == expected_size) return {};
  return make_error(ErrorCode::NotFound, "{} has {} bytes, expected {}", attempt.get_key(kStagingArea), size,
                    expected_size);
}

}  // namespace crossflow
