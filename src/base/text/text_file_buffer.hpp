// Reads a text file in chunks, so that its size does not determine the memory use.
#pragma once

#include <iconv.h>

#include <filesystem>
#include <memory>
#include <streambuf>

#include "base/core/posix.hpp"

namespace crossflow {

/// Yields a UTF-8 file, or a UTF-16 file with a byte order mark, as UTF-8 without the mark. An error ends the text
/// early, so call get_result() after reading.
class TextFileBuffer final : public std::streambuf {
 public:
  TextFileBuffer(const std::filesystem::path& path, std::size_t max_bytes);

  /// Returns the unread part of the current chunk, which is empty only at the end of the text.
  std::string_view peek_chunk();
  /// As peek_chunk(), and consumes it. The view is valid until the next read.
  std::string_view take_chunk();
  [[nodiscard]] const Result<>& get_result() const { return result_; }

 private:
  int_type underflow() override;
  Result<> load_chunk();
  Result<> fill_input();
  Result<> convert_input();

  const std::string path_;
  const std::size_t max_bytes_;
  const FileDescriptor file_;
  std::size_t read_bytes_ = 0;
  std::unique_ptr<void, int (*)(iconv_t)> converter_{nullptr, ::iconv_close};  ///< Null for UTF-8.
  std::string input_;                                                          ///< Read, but not yet converted.
  std::string chunk_;
  Result<> result_;
};

}  // namespace crossflow
