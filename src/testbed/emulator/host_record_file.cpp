#include "testbed/emulator/host_record_file.hpp"

#include <nlohmann/json.hpp>

#include "api/common/api_json.hpp"
#include "testbed/run_record/run_directory.hpp"

template <typename Value>
struct nlohmann::adl_serializer<std::optional<Value>> {
  static void to_json(json& output, const std::optional<Value>& value) { output = value ? json(*value) : json(); }
  static void from_json(const json& input, std::optional<Value>& value) {
    if (!input.is_null()) value = input.get<Value>();
  }
};

template <>
struct nlohmann::adl_serializer<crossflow::Duration> {
  static void to_json(json& output, crossflow::Duration value) { output = value.count(); }
  static void from_json(const json& input, crossflow::Duration& value) {
    value = crossflow::Duration(input.get<std::int64_t>());
  }
};

template <>
struct nlohmann::adl_serializer<crossflow::NodeReport> {
  static void to_json(json& output, const crossflow::NodeReport& report) { output = encode_json(report); }
  static void from_json(const json& input, crossflow::NodeReport& report) {
    report = crossflow::decode_node_report(input.get<std::string>()).value();
  }
};

// Encodes a structure as the array of the listed members.
#define CROSSFLOW_DEFINE_JSON_ARRAY(Type, ...)                      \
  static void to_json(nlohmann::json& output, const Type& value) {  \
    const auto& [__VA_ARGS__] = value;                              \
    output = encode_members(__VA_ARGS__);                           \
  }                                                                 \
  static void from_json(const nlohmann::json& input, Type& value) { \
    auto& [__VA_ARGS__] = value;                                    \
    decode_members<Type>(input, __VA_ARGS__);                       \
  }

namespace crossflow {
namespace {

constexpr int kFormatVersion = 2;

nlohmann::json encode_members(const auto&... members) {
  nlohmann::json output;
  (output.push_back(nlohmann::json(members)), ...);
  return output;
}

/// The number of last members that an earlier version did not write. They keep their default values.
template <typename Type>
constexpr std::size_t kOptionalMemberCount = 0;
template <>
constexpr std::size_t kOptionalMemberCount<UserProgress> = 1;
template <>
constexpr std::size_t kOptionalMemberCount<ObservedOutcome> = 1;
template <>
constexpr std::size_t kOptionalMemberCount<RunObservations> = 6;

template <typename Type>
void decode_members(const nlohmann::json& input, auto&... members) {
  const std::size_t count = std::max(input.size(), sizeof...(members) - kOptionalMemberCount<Type>);
  std::size_t index = 0;
  const auto decode_member = [&](auto& member) {
    if (index < count) input.at(index++).get_to(member);
  };
  (decode_member(members), ...);
}

}  // namespace

CROSSFLOW_DEFINE_JSON_ARRAY(FileKey, tenant, file_id)
CROSSFLOW_DEFINE_JSON_ARRAY(LinkEnd, node, terminal)
CROSSFLOW_DEFINE_JSON_ARRAY(Violation, promise, message)
CROSSFLOW_DEFINE_JSON_ARRAY(ObservedSubmission, row, start_s, end_s, outcome, sha256, reason)
CROSSFLOW_DEFINE_JSON_ARRAY(ObservedRelease, key, time_s, name, size_bytes, sha256, path)
CROSSFLOW_DEFINE_JSON_ARRAY(ObservedOutcome, row, time_s, is_acknowledged, problem, duplicate_row)
CROSSFLOW_DEFINE_JSON_ARRAY(ObservedDecode, row, second, offset, length)
CROSSFLOW_DEFINE_JSON_ARRAY(ResourceSample, node, time_s, cpu_seconds, rss_bytes, open_descriptors, relay_buffer_bytes,
                            spool_bytes, wait_cause)
CROSSFLOW_DEFINE_JSON_ARRAY(UserProgress, second, node, tenant, decoded_bytes, waiting_bytes)
CROSSFLOW_DEFINE_JSON_ARRAY(ObservedUserFile, node, key, size_bytes, finished_s)
CROSSFLOW_DEFINE_JSON_ARRAY(ObservedUserUpload, node, key, priority, size_bytes, start_s, end_s, outcome)
CROSSFLOW_DEFINE_JSON_ARRAY(ChangedLimits, node, start_s, end_s)
CROSSFLOW_DEFINE_JSON_ARRAY(ObservedCrash, node, time_s, duration_s)
CROSSFLOW_DEFINE_JSON_ARRAY(TrafficSample, sender, start_s, end_s, sent_bytes, estimated_capacity, planned_rate)
CROSSFLOW_DEFINE_JSON_ARRAY(DecodeInterval, row, first_s, last_s)
CROSSFLOW_DEFINE_JSON_ARRAY(HostSample, host_index, time_s, total_cpu_s, disk_busy_s, cpu_parts_s)
CROSSFLOW_DEFINE_JSON_ARRAY(StagingSample, time_s, staging_bytes)
CROSSFLOW_DEFINE_JSON_ARRAY(RunObservations, submissions, decodes, releases, outcomes, violations, resources, traffic,
                            staging, reports, user_progress, crashes, user_files, user_uploads, changed_limits,
                            decode_intervals, host_samples, removed_rows)
CROSSFLOW_DEFINE_JSON_ARRAY(ScenarioOverrides, scale, duration_s, drain_s, seed)
CROSSFLOW_DEFINE_JSON_ARRAY(ProtocolOptions, routing, coding, generation_size, round_period, poll_interval, path_count)
CROSSFLOW_DEFINE_JSON_ARRAY(HostRecord, scenario_fingerprint, overrides, protocol, start_time_s, host_count, host_index,
                            end_s, is_finished, has_unlogged_users, process_count, cpu_seconds, setup_cpu_seconds,
                            launcher_cpu_seconds, late_timer_fraction, unexpected_exits, observations)

Result<HostRecord> read_host_record(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kPartialRecordFileName;
  ASSIGN_OR_RETURN(const Bytes bytes, read_whole_file(get_posix_file_system(), path));
  try {
    const nlohmann::json input = nlohmann::json::from_cbor(bytes);
    if (input.at(0) != kFormatVersion) {
      return make_error(ErrorCode::UnsupportedFormat, "{} does not have format version {}", path.string(),
                        kFormatVersion);
    }
    HostRecord record = input.at(1).get<HostRecord>();
    record.has_unlogged_users |= record.observations.user_uploads.empty() && !record.observations.user_files.empty();
    return record;
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::InvalidArgument, "{} is damaged: {}", path.string(), exception.what());
  }
}

bool is_same_run(const HostRecord& first, const HostRecord& second) {
  const auto encode_common_members = [](const HostRecord& record) {
    return encode_members(record.scenario_fingerprint, record.protocol, record.start_time_s, record.host_count);
  };
  return encode_common_members(first) == encode_common_members(second);
}

Result<> write_host_record(const HostRecord& record, const std::filesystem::path& directory) {
  RETURN_IF_ERROR(replace_file(get_posix_file_system(), directory / kPartialRecordFileName,
                               nlohmann::json::to_cbor(encode_members(kFormatVersion, record))));
  return mark_run_entry(directory, kPartialRecordFileName);
}

Result<std::vector<HostRecord>> read_host_records(const std::vector<std::string>& directories) {
  std::vector<HostRecord> records;
  for (const std::string& directory : directories) {
    ASSIGN_OR_RETURN(records.emplace_back(), read_host_record(directory));
    if (!is_same_run(records.front(), records.back())) {
      return make_error(ErrorCode::InvalidArgument,
                        "{} and {} differ in their scenario, options, start time or host count", directories.front(),
                        directory);
    }
  }
  for (std::size_t index = 0; index < records.front().host_count; ++index) {
    if (const std::size_t count = std::ranges::count(records, index, &HostRecord::host_index); count != 1) {
      return make_error(ErrorCode::InvalidArgument,
                        "found {} parts with host index {}, expected one for each of {} hosts", count, index,
                        records.front().host_count);
    }
  }
  return records;
}

Result<> validate_host_record(const HostRecord& record, const Scenario& scenario) {
  const RunObservations& observations = record.observations;
  const auto has_valid_row = [&](const auto& entry) { return entry.row < scenario.transfers.size(); };
  const auto has_valid_node = [&](const auto& entry) { return entry.node < scenario.nodes.size(); };
  if (record.scenario_fingerprint == compute_scenario_fingerprint(scenario) &&
      std::ranges::all_of(observations.submissions, has_valid_row) &&
      std::ranges::all_of(observations.decodes, has_valid_row) &&
      std::ranges::all_of(observations.decode_intervals, has_valid_row) &&
      std::ranges::all_of(observations.outcomes, has_valid_row) &&
      std::ranges::all_of(observations.resources, has_valid_node) &&
      std::ranges::all_of(observations.user_progress, has_valid_node) &&
      std::ranges::all_of(observations.user_files, has_valid_node) &&
      std::ranges::all_of(observations.crashes, has_valid_node) &&
      std::ranges::all_of(observations.traffic, has_valid_node, &TrafficSample::sender)) {
    return {};
  }
  return make_error(ErrorCode::InvalidArgument, "the part of host {} comes from another scenario", record.host_index);
}

}  // namespace crossflow
