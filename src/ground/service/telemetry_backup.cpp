#include "ground/service/telemetry_backup.hpp"

#include "base/core/executor.hpp"

namespace crossflow {
namespace {

constexpr const char* kDirectory = "commands/telemetry.1/";  // The suffix is the format version.
/// A new node, key or journal ID is written at once.
constexpr Duration kWriteInterval = 60s;
constexpr Duration kMinCallInterval = 1s;
constexpr Duration kRetryInterval = 5s;

std::uint64_t hash_identities(const FleetSnapshot& snapshot) {
  std::uint64_t hash = 0;
  for (const NodeTelemetry& node : snapshot.nodes)
    hash = mix_bits(mix_bits(hash + node.summary->id() + 1) + node.summary->journal_id());
  return hash;
}

}  // namespace

TelemetryBackup::TelemetryBackup(FleetTable& table, StoreAccess access_store, Executor& executor,
                                 const std::string& node_name)
    : table_(table), access_store_(std::move(access_store)), executor_(executor), key_(kDirectory + node_name) {}

void TelemetryBackup::poll(const FleetSnapshot& snapshot, const WallClock& wall_clock) {
  if (!next_call_time_ || snapshot.time < *next_call_time_) return;
  if (!has_read_record_) return read_record();
  const std::uint64_t hash = hash_identities(snapshot);
  if (hash != written_identity_hash_ || snapshot.time >= write_time_ + kWriteInterval)
    write_record(snapshot, wall_clock, hash);
}

void TelemetryBackup::read_record() {
  next_call_time_.reset();
  executor_.submit_work(
      [this]() -> Result<std::string> {
        std::optional<std::string> text;
        RETURN_IF_ERROR(access_store_([&](RecordStore& store) -> Result<> {
          ASSIGN_OR_RETURN(text, store.read_record(key_));
          return {};
        }));
        return text.value_or("");
      },
      [this](const Result<std::string>& text, TimePoint now) {
        has_read_record_ = text.has_value();
        next_call_time_ = text ? now : now + kMinCallInterval;
        if (text) table_.add_stored_reports(as_byte_view(*text), now);
      });
}

void TelemetryBackup::write_record(FleetSnapshot snapshot, const WallClock& wall_clock, std::uint64_t identity_hash) {
  next_call_time_.reset();
  executor_.submit_work(
      [this, snapshot = std::move(snapshot), wall_clock] {
        // The details of a large fleet would exceed the size of a record.
        FleetSnapshot summaries;
        for (const NodeTelemetry& node : snapshot.nodes) {
          auto details = std::make_shared<telemetry::Details>();
          details->set_unlisted_count(node.summary->open_transfers());
          summaries.nodes.push_back({node.name, node.summary, node.summary_time, std::move(details)});
        }
        const std::string text(as_string_view(encode_fleet_table(summaries, wall_clock)));
        return access_store_([&](RecordStore& store) { return store.replace_record(key_, text); });
      },
      [this, identity_hash](const Result<>& result, TimePoint now) {
        next_call_time_ = now + (result ? kMinCallInterval : kRetryInterval);
        if (!result) return;
        written_identity_hash_ = identity_hash;
        write_time_ = now;
      });
}

}  // namespace crossflow
