#include "testbed/emulated_network/decode_log.hpp"

#include "base/core/field_parser.hpp"
#include "daemon/runtime/clock.hpp"
#include "testbed/emulated_network/line_log.hpp"

namespace crossflow {
namespace {

class DecodeLogWriter final : public ReceiverObserver {
 public:
  explicit DecodeLogWriter(std::unique_ptr<LineLogWriter> log) : log_(std::move(log)) {}

  void on_decoded(const DecodedRange& range) override {
    log_->write_line(fmt::format("{}\t{}\t{}\t{}\t{}\t{}",
                                 wall_clock_.to_wall_time(range.decode_time).time_since_epoch().count(),
                                 range.source_name, range.tenant, range.file_id, range.offset, range.length));
  }

  void on_released(const ReleasedFile& /*file*/, TimePoint /*now*/) override {}

 private:
  std::unique_ptr<LineLogWriter> log_;
  WallClock wall_clock_ = read_wall_clock();
};

}  // namespace

Result<std::unique_ptr<ReceiverObserver>> open_decode_log(const std::string& path) {
  ASSIGN_OR_RETURN(std::unique_ptr<LineLogWriter> log, LineLogWriter::open(path, "decode_log"));
  return std::make_unique<DecodeLogWriter>(std::move(log));
}

Result<> DecodeLogReader::read_new_ranges(const RangeHandler& handler) {
  return read_new_lines(path_, offset_, [&](std::string_view line) {
    std::int64_t nanoseconds = 0;
    if (!take_number(line, '\t', nanoseconds)) return;
    DecodedRange range{take_field(line, '\t'), take_field(line, '\t'), take_field(line, '\t')};
    if (take_number(line, '\t', range.offset) && take_number(line, '\t', range.length))
      handler(range, WallTime(Duration(nanoseconds)));
  });
}

}  // namespace crossflow
