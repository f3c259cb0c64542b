#include "ground/delivery/ending_events.hpp"

#include <nlohmann/json.hpp>

#include "base/core/json_text.hpp"
#include "base/core/timestamp.hpp"
#include "ground/queries/acceptance_query.hpp"

namespace crossflow {

Result<> announce_ending(const CatalogReader& reader, DeliveryTable& table, const DeliveryTargets& targets,
                         const std::string& file_id) {
  // The addition keeps a planner from scanning the index of all due events.
  static const std::string kQuery = fmt::format(
      "SELECT {} FROM acceptances WHERE tenant = $1 AND file_id = $2 AND is_event_due + 0 = 1", kAcceptanceColumns);
  const std::string& tenant = table.get_tenant();
  ASSIGN_OR_RETURN(const auto rows, reader.read_rows({kQuery, {tenant, file_id}}));
  for (const SqlRow& columns : rows) {
    const AcceptanceRow row = parse_acceptance(columns);
    const WallTime time = row.end_time.value_or(WallTime());
    const nlohmann::json data{{"tenant", tenant},
                              {"file_id", file_id},
                              {"name", row.name},
                              {"size", row.size},
                              {"satellite", row.satellite},
                              {"product", row.product.id.empty() ? nlohmann::json() : nlohmann::json(row.product.id)},
                              {"accept_time", format_timestamp(row.accept_time)}};
    // Only a loss can be undone, and can then happen again.
    const std::string subject =
        fmt::format("{}/{}{}", tenant, file_id, row.state == "lost" ? " " + format_timestamp(time) : "");
    if (targets.send_event) RETURN_IF_ERROR(targets.send_event("file." + row.state, subject, time, dump_json(data)));
    const std::vector<SqlValue> parameters{tenant,         file_id,
                                           row.satellite,  encode_stored_time(time),
                                           row.product.id, std::max<std::uint64_t>(row.product.file_count, 1)};
    RETURN_IF_ERROR(table.run_write(
        {{"UPDATE acceptances SET is_event_due = 0, revision = revision + 1 WHERE tenant = $1 AND file_id = $2"
          " AND satellite = $3 AND end_time = $4",
          parameters},
         // A product of which no file arrives becomes incomplete too.
         {"INSERT INTO delivery_products SELECT $1, $5, $6, 0, 0, $4, 'none', 0 WHERE $5 <> '' ON CONFLICT DO NOTHING",
          parameters}}));
  }
  return {};
}

}  // namespace crossflow
