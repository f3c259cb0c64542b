#include "ground/delivery/product_delivery.hpp"

#include <nlohmann/json.hpp>
#include <set>

#include "base/core/json_text.hpp"
#include "base/naming/product_metadata.hpp"
#include "ground/store/products.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxMissingFileCount = 1000;

/// Returns the members that are not released, and those that wait for their delivery. A member whose name is in `names`
/// has been replaced.
Result<nlohmann::json> list_missing_files(const CatalogReader& reader, const std::string& tenant,
                                          const std::string& product, const std::map<std::string, std::string>& names) {
  ASSIGN_OR_RETURN(
      const auto rows,
      reader.read_rows(
          {"SELECT file_id, name, state FROM acceptances WHERE tenant = $1 AND product = $2 AND product <> ''"
           " UNION ALL SELECT file_id, name, 'released' FROM (SELECT file_id, (SELECT name FROM releases JOIN files "
           "USING (file_number)"
           " WHERE releases.tenant = $1 AND sequence = deliveries.sequence AND outcome <> 'lost') AS name FROM "
           "deliveries"
           " WHERE tenant = $1 AND product = $2 AND product <> '' AND location IS NULL) AS waiting WHERE name IS NOT "
           "NULL ORDER BY 1",
           {tenant, product}}));
  std::set<std::string> delivered_names;
  for (const auto& [file_id, name] : names) delivered_names.insert(name);
  nlohmann::json files = nlohmann::json::array();
  for (const SqlRow& row : rows) {
    if (files.size() < kMaxMissingFileCount && !delivered_names.contains(row[1].get_text()))
      files.push_back({{"file_id", row[0].get_text()}, {"name", row[1].get_text()}, {"state", row[2].get_text()}});
  }
  return files;
}

}  // namespace

std::optional<Statement> make_arrival_statement(const LedgerRecord& record) {
  const std::optional<Product> product = find_product(*record.release);
  if (!product) return std::nullopt;
  return Statement{
      "INSERT INTO delivery_products AS old VALUES ($1, $2, $3, 1, 0, $4, 'none', 0) ON CONFLICT (tenant, product) DO "
      "UPDATE"
      " SET arrival_count = old.arrival_count + 1, file_count = CASE WHEN old.file_count > $3 THEN old.file_count ELSE "
      "$3 END,"
      " last_release_time = CASE WHEN old.last_release_time > $4 THEN old.last_release_time ELSE $4 END",
      {record.key.file.tenant, product->id, std::min<std::uint64_t>(product->file_count, INT64_MAX),
       to_unix_microseconds(record.release->release_time)}};
}

Result<std::optional<std::string>> announce_product(const CatalogReader& reader, DeliveryTable& table,
                                                    const DeliveryTargets& targets, const std::string& product,
                                                    bool is_overdue) {
  const std::string& tenant = table.get_tenant();
  ASSIGN_OR_RETURN(
      const StatementResults results,
      reader.run_read(
          {{"SELECT file_count, arrival_count, last_release_time, event FROM delivery_products"
            " WHERE tenant = $1 AND product = $2",
            {tenant, product}},
           {DeliveryTable::make_query("deliveries.product = $2 AND deliveries.product <> '' AND location IS NOT NULL"),
            {tenant, product}}}));
  if (results[0].rows.empty() || results[0].rows[0][3] == "completed") return std::nullopt;
  const SqlRow& state = results[0].rows[0];
  const std::string directory =
      targets.destination != nullptr ? targets.destination->get_location() + "/" + product : "";
  bool has_directory = !directory.empty();
  std::map<std::string, std::string> names;
  std::map<std::string, std::string> replaced_ids;
  for (const SqlRow& row : results[1].rows) {
    ASSIGN_OR_RETURN(const DeliveryRow member, DeliveryTable::parse_delivery(reader, row));
    const LedgerRecord& record = member.release.record;
    if (!record.release || !find_product(*record.release)) continue;
    names[record.key.file.file_id] = record.release->name;
    if (record.release->metadata.contains(kReplacedIdKey))
      replaced_ids[record.key.file.file_id] = record.release->metadata.at(kReplacedIdKey);
    has_directory &= row.back().get_text().starts_with(directory + "/");
  }
  std::vector<std::string> file_ids;
  for (const auto& [file_id, name] : names) file_ids.push_back(file_id);
  const bool is_complete = count_distinct_files(file_ids, replaced_ids, names) >= state[0].get_unsigned();
  if (!is_complete && !(is_overdue && state[3] == "none")) {
    RETURN_IF_ERROR(
        table.run_write({{"UPDATE delivery_products SET checked_count = $3 WHERE tenant = $1 AND product = $2",
                          {tenant, product, state[1]}}}));
    return std::nullopt;
  }
  const std::string event = is_complete ? "completed" : "incomplete";
  if (targets.send_event) {
    nlohmann::json data{
        {"tenant", tenant}, {"product", product}, {"file_ids", file_ids}, {"file_count", state[0].get_integer()}};
    if (has_directory && !file_ids.empty()) data["location"] = directory;
    if (!is_complete) {
      ASSIGN_OR_RETURN(data["missing"], list_missing_files(reader, tenant, product, names));
    }
    RETURN_IF_ERROR(targets.send_event("product." + event, tenant + "/" + product,
                                       WallTime(state[2].get_integer() * 1us), dump_json(data)));
  }
  ASSIGN_OR_RETURN(
      const std::int64_t changed_row_count,
      table.run_write({{"UPDATE delivery_products SET event = $4 WHERE tenant = $1 AND product = $2 AND event = $3",
                        {tenant, product, state[3], event}}}));
  return changed_row_count > 0 ? std::optional(event) : std::nullopt;
}

}  // namespace crossflow
