#include "base/text/text_file.hpp"

#include <random>

#include "base/text/text_file_buffer.hpp"

namespace crossflow {

Result<std::string> read_text_file(const std::filesystem::path& path, std::size_t max_bytes) {
  TextFileBuffer buffer(path, max_bytes);
  std::string text;
  while (!buffer.peek_chunk().empty()) text += buffer.take_chunk();
  RETURN_IF_ERROR(buffer.get_result());
  return text;
}

Result<> write_text_file(const std::filesystem::path& path, std::string_view text) {
  return write_text_chunks(path, [&](const TextSink& append_text) { append_text(text); });
}

Result<> write_text_chunks(const std::filesystem::path& path,
                           const std::function<void(const TextSink&)>& produce_text) {
  if (std::error_code error; is_other(status(path, error))) {
    return make_error(ErrorCode::InvalidArgument, "cannot replace {}: it is not a regular file", path.string());
  }
  const auto make_write_error = [&] { return make_errno_error(ErrorCode::Io, "cannot write {}", path.string()); };
  const std::filesystem::path temporary_path =
      path.parent_path() / fmt::format(".partial-{:08x}", std::random_device()());
  std::FILE* const file = std::fopen(temporary_path.c_str(), "wxe");
  if (file == nullptr) return make_write_error();
  Result<> result;
  produce_text([&](std::string_view text) {
    if (result && !text.empty() && std::fwrite(text.data(), text.size(), 1, file) != 1) result = make_write_error();
  });
  if (std::fclose(file) != 0 && result) result = make_write_error();
  if (result && std::rename(temporary_path.c_str(), path.c_str()) != 0) result = make_write_error();
  if (!result) ::unlink(temporary_path.c_str());
  return result;
}

}  // namespace crossflow
