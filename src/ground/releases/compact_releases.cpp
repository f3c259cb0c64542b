// The command `releases compact`.
#include "base/crypto/secure_random.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/queries/time_options.hpp"
#include "ground/releases/record_compaction.hpp"
#include "ground/releases/release_selection.hpp"
#include "ground/s3/s3_settings.hpp"

namespace crossflow {

Result<> compact_releases(const ReleaseOptions& options) {
  ASSIGN_OR_RETURN(const Duration age, parse_age_option("--older-than", options.compaction_age));
  RETURN_IF_ERROR(open_selected_store(options));
  const auto is_recent = make_recency_test(WallTime::clock::now(), age);
  for (const std::string& location : options.stores) {
    if (location.starts_with(kS3Scheme)) {
      fmt::print("{}: a bucket needs no compaction\n", location);
      continue;
    }
    ASSIGN_OR_RETURN(const auto backend, open_store_backend(location, {.seed = draw_secure_seed()}));
    ASSIGN_OR_RETURN(const std::uint64_t record_count, compact_records(*backend, is_recent));
    fmt::print("{}: packed {} records\n", location, record_count);
  }
  return {};
}

}  // namespace crossflow
