#include "daemon/watch/spooled_names.hpp"

namespace crossflow {

Result<SpooledNames> list_spooled_names(const WatchEnvironment& environment, const std::string& tenant,
                                        std::vector<SpoolState> states) {
  SpooledNames names;
  SpoolQuery query{.tenant = tenant, .states = std::move(states)};
  while (true) {
    ASSIGN_OR_RETURN(const std::vector<SpoolRecord> records, environment.list_records(query));
    for (const SpoolRecord& record : records) names.emplace(record.name, record.status.state);
    if (records.size() < query.limit) return names;
    query.after_sequence = records.back().handle.sequence;
  }
}

}  // namespace crossflow
