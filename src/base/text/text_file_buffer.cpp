#include "base/text/text_file_buffer.hpp"

#include <fcntl.h>

namespace crossflow {
namespace {

constexpr std::string_view kUtf8ByteOrderMark = "\xEF\xBB\xBF";
constexpr std::size_t kChunkBytes = 64 << 10;

}  // namespace

TextFileBuffer::TextFileBuffer(const std::filesystem::path& path, std::size_t max_bytes)
    : path_(path), max_bytes_(max_bytes), file_(::open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (!file_) result_ = make_errno_error(ErrorCode::InvalidArgument, "cannot open {}", path_);
}

std::string_view TextFileBuffer::peek_chunk() {
  sgetc();
  return {gptr(), egptr()};
}

std::string_view TextFileBuffer::take_chunk() {
  const std::string_view chunk = peek_chunk();
  setg(eback(), egptr(), egptr());
  return chunk;
}

TextFileBuffer::int_type TextFileBuffer::underflow() {
  if (result_) result_ = load_chunk();
  if (!result_) chunk_.clear();
  setg(chunk_.data(), chunk_.data(), chunk_.data() + chunk_.size());
  return chunk_.empty() ? traits_type::eof() : traits_type::to_int_type(chunk_.front());
}

Result<> TextFileBuffer::load_chunk() {
  const bool is_first = read_bytes_ == 0;
  RETURN_IF_ERROR(fill_input());
  if (is_first && (input_.starts_with("\xFF\xFE") || input_.starts_with("\xFE\xFF"))) {
    const iconv_t converter = ::iconv_open("UTF-8", "UTF-16");
    if (converter == reinterpret_cast<iconv_t>(-1)) return make_errno_error(ErrorCode::Io, "cannot convert UTF-16");
    converter_.reset(converter);
  }
  RETURN_IF_ERROR(convert_input());
  if (is_first && chunk_.starts_with(kUtf8ByteOrderMark)) chunk_.erase(0, kUtf8ByteOrderMark.size());
  if (chunk_.find('\0') == std::string::npos) return {};
  return make_error(ErrorCode::InvalidArgument, "{} contains a NUL byte; save the file as UTF-8 text", path_);
}

Result<> TextFileBuffer::fill_input() {
  std::size_t size = input_.size();
  input_.resize(kChunkBytes);
  while (size < kChunkBytes) {
    const ssize_t byte_count = ::read(file_.get(), &input_[size], kChunkBytes - size);
    if (byte_count < 0) return make_errno_error(ErrorCode::InvalidArgument, "cannot read {}", path_);
    if (byte_count == 0) break;
    size += byte_count;
    read_bytes_ += byte_count;
  }
  input_.resize(size);
  if (read_bytes_ <= max_bytes_) return {};
  return make_error(ErrorCode::InvalidArgument, "{} exceeds the limit of {} bytes", path_, max_bytes_);
}

Result<> TextFileBuffer::convert_input() {
  if (!converter_) {
    chunk_ = std::exchange(input_, {});
    return {};
  }
  chunk_.resize(input_.size() * 2);
  char* input_cursor = input_.data();
  char* output_cursor = chunk_.data();
  std::size_t input_bytes = input_.size();
  std::size_t output_bytes = chunk_.size();
  ::iconv(converter_.get(), &input_cursor, &input_bytes, &output_cursor, &output_bytes);
  // EINVAL reports an incomplete character, which the next chunk completes.
  if (input_bytes > 0 && (errno != EINVAL || input_.size() < kChunkBytes)) {
    return make_error(ErrorCode::InvalidArgument, "{}: invalid UTF-16; save the file as UTF-8", path_);
  }
  input_.erase(0, input_.size() - input_bytes);
  chunk_.resize(chunk_.size() - output_bytes);
  return {};
}

}  // namespace crossflow
