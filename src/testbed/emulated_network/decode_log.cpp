#include "testbed/emulated_network/decode_log.hpp"

#include <fcntl.h>

#include <fstream>

#include "base/field_parser.hpp"
#include "base/posix.hpp"
#include "daemon/runtime/clock.hpp"
#include "daemon/runtime/log.hpp"

namespace crossflow {
namespace {

class DecodeLogWriter final : public ReceiverObserver {
 public:
  explicit DecodeLogWriter(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  void on_decoded(const DecodedRange& range) override {
    fmt::format_to(std::back_inserter(line_), "{}\t{}\t{}\t{}\t{}\t{}\n",
                   wall_clock_.to_wall_time(range.decode_time).time_since_epoch().count(), range.source_name,
                   range.tenant, range.file_id, range.offset, range.length);
    const bool is_written = write(descriptor_.get(), line_.data(), line_.size()) == std::ssize(line_);
    if (!is_written) log_event(LogLevel::Error, "decode_log_write_failed");
    line_.assign(is_written ? 0 : 1, '\n');
  }

  void on_released(const ReleasedFile& /*file*/, TimePoint /*now*/) override {}

 private:
  FileDescriptor descriptor_;
  WallClock wall_clock_ = read_wall_clock();
  std::string line_ = "\n";  // The newline ends a line that an interrupted write may have left.
};

}  // namespace

Result<std::unique_ptr<ReceiverObserver>> open_decode_log(const std::string& path) {
  FileDescriptor descriptor(open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0666));
  if (!descriptor) return make_errno_error(ErrorCode::Io, "cannot open emulation.decode_log {}", path);
  return std::make_unique<DecodeLogWriter>(std::move(descriptor));
}

Result<> DecodeLogReader::read_new_ranges(const RangeHandler& handler) {
  std::ifstream file(path_);
  if (!file) return errno == ENOENT ? Result<>() : make_errno_error(ErrorCode::Io, "cannot open {}", path_);
  file.seekg(static_cast<std::streamoff>(offset_));
  for (std::string text; std::getline(file, text) && !file.eof(); offset_ += text.size() + 1) {
    std::string_view line = text;
    std::int64_t nanoseconds = 0;
    if (!take_number(line, '\t', nanoseconds)) continue;
    DecodedRange range{take_field(line, '\t'), take_field(line, '\t'), take_field(line, '\t')};
    if (take_number(line, '\t', range.offset) && take_number(line, '\t', range.length))
      handler(range, WallTime(Duration(nanoseconds)));
  }
  if (file.bad()) return make_errno_error(ErrorCode::Io, "cannot read {}", path_);
  return {};
}

}  // namespace crossflow
