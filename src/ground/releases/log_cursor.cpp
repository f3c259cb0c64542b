#include "ground/releases/log_cursor.hpp"

#include <nlohmann/json.hpp>

#include "ground/ledger/rollback_detection/file_id_marks.hpp"
#include "ground/store/entry_chains.hpp"
#include "ground/store/store_identity.hpp"

namespace crossflow {
namespace {

/// Completes `heads` without the summary that the store lost before its adoption as `store_id`. The restored chains
/// are older than that summary, so it covered each that `heads` lacks.
Result<HistoryHeads> add_restored_chains(HistoryHeads heads, StoreBackend& backend, const std::string& tenant,
                                         std::uint64_t store_id) {
  ASSIGN_OR_RETURN(const auto chains, list_log_chains(backend, tenant));
  for (const auto& [chain, end_number] : chains) {
    if (heads.contains(chain) || chain == get_log_import_chain(store_id)) continue;
    ASSIGN_OR_RETURN(const auto text, backend.read_record(get_log_key(tenant, chain, 1)));
    const ReleaseLogEntry entry = parse_release_log_entry(text.value_or("")).value_or(ReleaseLogEntry());
    if (entry.releases.empty() || entry.releases[0].log_position.value_or(LogPosition()).store_id == store_id) continue;
    ASSIGN_OR_RETURN(heads[chain], find_log_head(backend, tenant, chain));
  }
  return heads;
}

}  // namespace

nlohmann::json encode_log_cursor(const LogCursor& cursor) {
  auto json = nlohmann::json::object();
  for (const auto& [chain, number] : cursor.heads) {
    const auto end = cursor.summary.find(chain);
    if (end == cursor.summary.end() || end->second != number) json[get_chain_name(chain)] = number;
  }
  if (cursor.summary_number > 0) json["summary"] = cursor.summary_number;
  const std::string text = json.dump() + encode_chain_summary(cursor.summary);
  const ByteView pieces[] = {as_byte_view(text)};
  json["checksum"] = fmt::format("{:016x}", compute_content_checksum(pieces));
  return json;
}

Result<LogCursor> parse_log_cursor(const nlohmann::json& json, StoreBackend& backend, const std::string& tenant) {
  LogCursor cursor;
  // An earlier version encoded the heads as a mark.
  if (json.is_string()) cursor.heads = parse_mark(json.get<std::string>());
  if (json.contains("summary") && json["summary"].is_number_unsigned()) {
    cursor.summary_number = json["summary"];
    ASSIGN_OR_RETURN(cursor.summary, read_chain_summary(backend, tenant, cursor.summary_number));
    cursor.heads = cursor.summary;
  }
  for (const auto& [name, number] : json.items()) {
    std::string_view fields = name;
    if (HistoryChain chain; take_chain_name(fields, chain) && number.is_number_unsigned()) cursor.heads[chain] = number;
  }
  if (json == encode_log_cursor(cursor) || json == encode_mark(cursor.heads)) return cursor;
  if (cursor.summary_number > 0 && cursor.summary.empty()) {
    const std::optional<StoreIdentity> identity = read_store_identity(backend).value_or(std::nullopt);
    if (identity && identity->generation > 0) {
      ASSIGN_OR_RETURN(HistoryHeads heads, add_restored_chains(cursor.heads, backend, tenant, identity->id));
      return LogCursor{std::move(heads)};
    }
  }
  return make_error(ErrorCode::InvalidArgument, "the cursor of tenant {:?} is damaged{}", tenant,
                    cursor.summary_number > 0 ? ", or newer than the store; start a new one with --since" : "");
}

void advance_log_cursor(LogCursor& cursor, const HistoryHeads& heads, StoreBackend& backend,
                        const std::string& tenant) {
  if (heads.size() > cursor.heads.size()) {
    // A store that is restored from a backup may lack the newest summary, so the cursor uses its predecessor.
    const auto has_successor = [&](std::uint64_t number) {
      return (number + 1) * kChainSummaryInterval > heads.size()
                 ? false
                 : backend.has_entry(get_chain_summary_key(tenant, number + 1));
    };
    const std::uint64_t number = find_last_number(cursor.summary_number, has_successor).value_or(0);
    auto summary = number > cursor.summary_number ? read_chain_summary(backend, tenant, number) : HistoryHeads();
    if (summary && !summary->empty()) cursor = {.summary_number = number, .summary = std::move(*summary)};
  }
  cursor.heads = heads;
  for (const auto& [chain, number] : cursor.summary) cursor.heads.try_emplace(chain, 0);
}

}  // namespace crossflow
