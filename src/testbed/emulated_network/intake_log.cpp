#include "testbed/emulated_network/intake_log.hpp"

#include <fmt/ranges.h>

#include <atomic>

#include "base/core/field_parser.hpp"
#include "testbed/emulated_network/line_log.hpp"

namespace crossflow {
namespace {

using enum IntakeEvent::Kind;

void write_event(LineLogWriter& log, const IntakeEvent& event) {
  log.write_line(fmt::format(
      "{}\t{}\t{}\t{}\t{}\t{}\t{}\t{}", Duration(WallTime::clock::now().time_since_epoch()).count(),
      static_cast<int>(event.kind), event.upload_index, event.size_bytes ? std::to_string(*event.size_bytes) : "",
      event.key.tenant, event.key.file_id, static_cast<int>(event.priority), fmt::join(event.tenants, "\t")));
}

std::optional<IntakeEvent> parse_event(std::string_view line) {
  IntakeEvent event;
  std::int64_t nanoseconds = 0;
  std::uint8_t kind = 0;
  std::uint8_t priority = 0;
  if (!take_number(line, '\t', nanoseconds) || !take_number(line, '\t', kind) ||
      !take_number(line, '\t', event.upload_index))
    return std::nullopt;
  if (std::uint64_t size_bytes = 0; take_number(line, '\t', size_bytes)) event.size_bytes = size_bytes;
  event.key = {std::string(take_field(line, '\t')), std::string(take_field(line, '\t'))};
  if (!take_number(line, '\t', priority)) return std::nullopt;
  while (!line.empty()) event.tenants.emplace(take_field(line, '\t'));
  event.time = WallTime(Duration(nanoseconds));
  event.kind = static_cast<IntakeEvent::Kind>(kind);
  event.priority = static_cast<Priority>(priority);
  return event;
}

class LoggedUpload final : public UploadObserver {
 public:
  LoggedUpload(LineLogWriter& log, std::uint64_t index) : log_(log), end_{.kind = Aborted, .upload_index = index} {}
  ~LoggedUpload() override { write_event(log_, end_); }

  void on_refused() override { end_.kind = Refused; }
  void on_accepted(std::uint64_t size_bytes) override {
    end_.kind = Accepted;
    end_.size_bytes = size_bytes;
  }

 private:
  LineLogWriter& log_;
  IntakeEvent end_;
};

class IntakeLogWriter final : public IntakeObserver {
 public:
  IntakeLogWriter(std::unique_ptr<LineLogWriter> log, std::uint64_t spool_bytes)
      : log_(std::move(log)), spool_bytes_(spool_bytes) {
    write_event(*log_, {.kind = Opened});
  }

  void on_policy(const FleetPolicy& policy, std::string_view domain) override {
    IntakeEvent event{.kind = Limits, .size_bytes = spool_bytes_};
    for (const auto& [tenant, tenant_policy] : policy) {
      if (!tenant_policy.get_terms(domain).spool_quota_bytes) event.tenants.insert(tenant);
    }
    write_event(*log_, event);
  }

  std::unique_ptr<UploadObserver> observe_upload(const FileKey& key, const SubmitRequest& request) override {
    const std::uint64_t index = next_index_++;
    write_event(
        *log_,
        {.kind = Started, .upload_index = index, .size_bytes = request.size, .key = key, .priority = request.priority});
    return std::make_unique<LoggedUpload>(*log_, index);
  }

 private:
  std::unique_ptr<LineLogWriter> log_;
  std::uint64_t spool_bytes_;
  std::atomic<std::uint64_t> next_index_ = 0;
};

}  // namespace

Result<std::unique_ptr<IntakeObserver>> open_intake_log(const std::string& path, std::uint64_t spool_bytes) {
  ASSIGN_OR_RETURN(std::unique_ptr<LineLogWriter> log, LineLogWriter::open(path, "intake_log"));
  return std::make_unique<IntakeLogWriter>(std::move(log), spool_bytes);
}

Result<> read_intake_log(const std::string& path, std::uint64_t& offset,
                         const std::function<void(const IntakeEvent&)>& handler) {
  return read_new_lines(path, offset, [&](std::string_view line) {
    if (const std::optional<IntakeEvent> event = parse_event(line)) handler(*event);
  });
}

}  // namespace crossflow
