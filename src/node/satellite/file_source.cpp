#include "node/satellite/file_source.hpp"

#include "migration/spool_format_1/spool_migration.hpp"
#include "node/common/node_seeds.hpp"
#include "node/common/node_statistics.hpp"

namespace crossflow {
namespace {

constexpr Duration kOpenRetryInterval = 1s;
constexpr Duration kFaultCheckInterval = 10s;
constexpr std::uint64_t kReserveFileBytes = 512 << 10;

}  // namespace

FileSource::FileSource(const NodeSettings& settings, const NodeEnvironment& environment, const PayloadHandler& payload,
                       TimePoint now)
    : executor_(environment.executor),
      spool_(
          Spool::create(environment.file_system, {.directory = get_spool_directory(environment.state_directory),
                                                  .capacity_bytes = settings.spool_bytes,
                                                  .seed = derive_seed(environment, SeedLabel::Spool),
                                                  .binding_path = get_spool_binding_path(environment.state_directory),
                                                  .memory_limit_bytes = environment.memory_limit_bytes,
                                                  .reserve_file_bytes = kReserveFileBytes,
                                                  .migrate_spool = migrate_spool})),
      intake_({settings.domain, &payload, settings.min_segment_bytes}, *spool_, settings.policy,
              derive_seed(environment, SeedLabel::Intake)) {
  const SenderSettings sender_settings{
      .symbol_format = settings.symbol_format,
      .generation_size = settings.generation_size,
      .make_baseline_coding =
          environment.baselines != nullptr ? environment.baselines->get_source_coding(settings.coding) : nullptr,
      .express_file_bytes = settings.express_file_bytes,
      .striped_file_bytes = settings.striped_file_bytes,
      .poll_interval = settings.poll_interval,
      .wall_clock = environment.wall_clock,
      .queries_ground_clock = true,
      .payload = &payload};
  sender_ = Sender::create(sender_settings, *spool_, environment.credentials, executor_,
                           derive_seed(environment, SeedLabel::Sender), now);
  finish_check(spool_->recover_state(), now);
}

void FileSource::poll(TimePoint now) {
  if (get_wake_time().value_or(TimePoint::max()) > now) return;
  check_time_.reset();
  executor_.submit_work([this] { return spool_->recover_state(); }, std::bind_front(&FileSource::finish_check, this));
}

void FileSource::finish_check(const Result<>& result, TimePoint now) {
  check_time_ = now + (result ? kFaultCheckInterval : kOpenRetryInterval);
  sender_->load_records(spool_->take_unreported_records(), now);
  if (load_result_) return;
  // A migration that lacks space has some records, whose delivery makes room for the others.
  while (true) {
    Result<std::vector<SpoolRecord>> records = spool_->list_records({.after_sequence = loaded_sequence_});
    if (!records || records->empty()) break;
    loaded_sequence_ = records->back().handle.sequence;
    sender_->load_records(std::move(*records), now);
  }
  load_result_ = result.map_error(
      [](const Error& error) { return Error{ErrorCode::Unavailable, "the spool is unavailable: " + error.message}; });
}

void FileSource::add_statistics(NodeStatistics& statistics) const {
  statistics.sender = sender_->get_counters();
  statistics.spool = spool_->get_usage();
  for (std::string& message : spool_->list_faults()) statistics.faults.push_back({"spool", std::move(message)});
}

}  // namespace crossflow
