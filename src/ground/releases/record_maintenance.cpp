#include "ground/releases/record_maintenance.hpp"

#include "base/core/timestamp.hpp"
#include "base/crypto/secure_random.hpp"
#include "ground/ledger/release_protocol/legacy_probe.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/queries/time_options.hpp"
#include "ground/releases/record_compaction.hpp"
#include "ground/releases/release_selection.hpp"
#include "ground/releases/usage_report.hpp"
#include "ground/s3/s3_settings.hpp"

namespace crossflow {

Result<> update_usage_index(const std::vector<std::string>& stores) {
  // The empty period reads no totals.
  ASSIGN_OR_RETURN(
      const UsageReport report,
      read_usage_report({.stores = stores, .prints_losses = false, .start_time = "0s", .min_usage_update_count = 1},
                        /*checks_log_ends=*/false));
  return report.completeness;
}

Result<> compact_due_records(const std::vector<std::string>& stores, WallTime now,
                             const SignerLookup& find_unseen_signer) {
  const ReleaseOptions options{.stores = stores};
  ASSIGN_OR_RETURN(const Duration age, parse_age_option("--older-than", options.compaction_age));
  BatchResults results(stores.size());
  results.apply_step([&](std::size_t index) -> Result<> {
    const std::string& location = stores[index];
    if (location.starts_with(kS3Scheme)) return {};
    RETURN_IF_ERROR(open_selected_store(options));
    ASSIGN_OR_RETURN(const auto backend, open_store_backend(location, {.seed = draw_secure_seed()}));
    const auto register_time = [&](const std::string& key) -> Result<WallTime> {
      ASSIGN_OR_RETURN(const std::string text, backend->register_record(key, format_timestamp(now)));
      if (Result<WallTime> time = parse_timestamp(text)) return time;
      // A damaged record restarts its delay.
      return backend->replace_record(key, format_timestamp(now)).map([&] { return now; });
    };
    ASSIGN_OR_RETURN(const WallTime probe_time, register_time(fmt::format("{}/{}", kTemporaryArea, kLegacyProbeName)));
    ASSIGN_OR_RETURN(const WallTime first_time, register_time("compaction/start"));
    const auto is_within_delay = make_recency_test(now, kCompactionStartDelay);
    if (is_within_delay(first_time) || make_recency_test(now, kMinLegacyProbeAge)(probe_time)) return {};
    ASSIGN_OR_RETURN(const LegacyWriters writers, find_legacy_writers(*backend, is_within_delay, find_unseen_signer));
    if (writers.has_recent_release) return {};
    if (!writers.names.empty()) {
      return make_error(ErrorCode::Conflict,
                        "{} is not packed, because ground node {} sends no telemetry and last used version 0.2.0. "
                        "Upgrade the node and let it release a file, or revoke it",
                        location, writers.names.front());
    }
    RETURN_IF_ERROR(compact_records(*backend, make_recency_test(now, age)));
    return {};
  });
  return results.get_first_failure();
}

}  // namespace crossflow
