// Whole text files that users write or read.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "base/core/error.hpp"

namespace crossflow {

inline constexpr std::size_t kMaxTextFileBytes = 1 << 30;

/// Returns the contents of a UTF-8 file, or of a UTF-16 file with a byte order mark, as UTF-8 without the mark.
Result<std::string> read_text_file(const std::filesystem::path& path, std::size_t max_bytes = kMaxTextFileBytes);
/// Replaces `path` by a rename, so a concurrent reader sees the old or the new contents. Does not sync.
Result<> write_text_file(const std::filesystem::path& path, std::string_view text);

using TextSink = std::function<void(std::string_view text)>;
/// As write_text_file(), for the chunks that `produce_text` passes to its argument.
Result<> write_text_chunks(const std::filesystem::path& path, const std::function<void(const TextSink&)>& produce_text);

}  // namespace crossflow
