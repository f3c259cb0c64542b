#include "node/satellite/file_source.hpp"

#include "node/common/node_seeds.hpp"
#include "node/common/node_statistics.hpp"

namespace crossflow {

std::string get_spool_directory(const std::string& state_directory) { return state_directory + "/spool"; }

Result<std::unique_ptr<FileSource>> FileSource::open(const NodeSettings& settings, const NodeEnvironment& environment,
                                                     const PayloadHandler& payload, TimePoint now) {
  auto source = std::make_unique<FileSource>();
  const SpoolSettings spool_settings{.directory = get_spool_directory(environment.state_directory),
                                     .capacity_bytes = settings.spool_bytes,
                                     .seed = derive_seed(environment, SeedLabel::Spool)};
  ASSIGN_OR_RETURN(source->spool_, Spool::open(environment.file_system, spool_settings));
  const SenderSettings sender_settings{.symbol_format = settings.symbol_format,
                                       .generation_size = settings.generation_size,
                                       .coding = settings.coding,
                                       .express_file_bytes = settings.express_file_bytes,
                                       .striped_file_bytes = settings.striped_file_bytes,
                                       .poll_interval = settings.poll_interval,
                                       .wall_clock = environment.wall_clock,
                                       .payload = &payload};
  ASSIGN_OR_RETURN(source->sender_,
                   Sender::open(sender_settings, *source->spool_, environment.credentials, environment.executor,
                                derive_seed(environment, SeedLabel::Sender), now));
  source->intake_.emplace(IntakeSettings{settings.domain, &payload, settings.min_segment_bytes}, *source->spool_,
                          settings.policy, derive_seed(environment, SeedLabel::Intake));
  return source;
}

void FileSource::add_statistics(NodeStatistics& statistics) const {
  statistics.sender = sender_->get_counters();
  statistics.spool = spool_->get_usage();
}

}  // namespace crossflow
