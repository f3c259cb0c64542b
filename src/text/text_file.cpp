#include "text/text_file.hpp"

#include <fcntl.h>
#include <iconv.h>

#include <array>
#include <random>

#include "base/posix.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kUtf8ByteOrderMark = "\xEF\xBB\xBF";

Result<std::string> convert_utf16(const std::filesystem::path& path, std::string input) {
  const iconv_t converter = ::iconv_open("UTF-8", "UTF-16");
  if (converter == reinterpret_cast<iconv_t>(-1)) return make_errno_error(ErrorCode::Io, "cannot convert UTF-16");
  std::string output(input.size() * 2, '\0');
  char* input_cursor = input.data();
  char* output_cursor = output.data();
  std::size_t input_bytes = input.size();
  std::size_t output_bytes = output.size();
  ::iconv(converter, &input_cursor, &input_bytes, &output_cursor, &output_bytes);
  ::iconv_close(converter);
  if (input_bytes > 0) {
    return make_error(ErrorCode::InvalidArgument, "{}: invalid UTF-16; save the file as UTF-8", path.string());
  }
  output.resize(output.size() - output_bytes);
  return output;
}

}  // namespace

Result<std::string> read_text_file(const std::filesystem::path& path, std::size_t max_bytes) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return make_errno_error(ErrorCode::InvalidArgument, "cannot open {}", path.string());
  std::string text;
  std::array<char, 16 << 10> buffer;
  while (const ssize_t byte_count = ::read(file.get(), buffer.data(), buffer.size())) {
    if (byte_count < 0) return make_errno_error(ErrorCode::InvalidArgument, "cannot read {}", path.string());
    if (text.size() + byte_count > max_bytes) {
      return make_error(ErrorCode::InvalidArgument, "{} exceeds the limit of {} bytes", path.string(), max_bytes);
    }
    text.append(buffer.data(), byte_count);
  }
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    ASSIGN_OR_RETURN(text, convert_utf16(path, std::move(text)));
  }
  if (text.starts_with(kUtf8ByteOrderMark)) text.erase(0, kUtf8ByteOrderMark.size());
  if (text.find('\0') != std::string::npos) {
    return make_error(ErrorCode::InvalidArgument, "{} contains a NUL byte; save the file as UTF-8 text", path.string());
  }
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
