#include "migration/log_cursors/legacy_cursor.hpp"

#include <nlohmann/json.hpp>

#include "base/core/field_parser.hpp"
#include "ground/catalog/journal.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::json;

std::uint64_t compute_checksum(std::string_view text) {
  const ByteView pieces[] = {as_byte_view(text)};
  return compute_content_checksum(pieces);
}

/// Version 0.2.0 wrote a line for each chain, and one with their checksum.
std::optional<LegacyPosition> parse_text_position(std::string_view text) {
  std::string_view lines = text.substr(0, text.rfind("checksum "));
  if (text != fmt::format("{}checksum {}\n", lines, compute_checksum(lines))) return std::nullopt;
  LegacyPosition position{.omits_old_chains = true};
  for (HistoryChain chain; take_number(lines, ' ', chain.node) && take_number(lines, ' ', chain.start_time_ms) &&
                           take_number(lines, ' ', chain.nonce);)
    take_number(lines, '\n', position.heads[chain]);
  return position;
}

/// Version 0.3.0 wrote the heads that differ from `summary`.
std::optional<LegacyPosition> parse_object_position(Json json, std::string_view summary) {
  const Json checksum = json["checksum"];
  json.erase("checksum");
  if (checksum != fmt::format("{:016x}", compute_checksum(json.dump() + std::string(summary)))) return std::nullopt;
  LegacyPosition position;
  for (HistoryChain chain; take_chain_name(summary, chain);) take_number(summary, '\n', position.heads[chain]);
  for (const auto& [name, number] : json.items()) {
    std::string_view fields = name;
    if (HistoryChain chain; take_chain_name(fields, chain) && number.is_number_unsigned())
      position.heads[chain] = number;
  }
  return position;
}

tl::unexpected<Error> make_cursor_error() {
  return make_error(ErrorCode::InvalidArgument,
                    "the cursor is damaged, or newer than the migrated store; start a new one with --since");
}

}  // namespace

bool LegacyPosition::has_passed(const LegacyLogEntry& entry) const {
  if (const auto head = heads.find(entry.chain); head != heads.end()) return entry.number <= head->second;
  const auto is_later = [&](const auto& head) {
    return head.first.node == entry.chain.node && head.first > entry.chain;
  };
  return omits_old_chains && std::cmp_greater_equal(std::ranges::count_if(heads, is_later), kMaxChainCountPerNode);
}

Result<std::map<std::string, std::string>> split_legacy_cursor(std::string_view text) {
  const Json json = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object()) return make_cursor_error();
  std::map<std::string, Json> parts;
  for (const auto& [key, value] : json.items()) {
    std::string_view fields = key;
    if (std::size_t index = 0; !take_number(fields, '/', index) || !validate_tenant_name(fields))
      return make_cursor_error();
    parts[std::string(fields)][key] = value;
  }
  std::map<std::string, std::string> texts;
  for (const auto& [tenant, part] : parts) texts[tenant] = part.dump();
  return texts;
}

Result<LegacyPositions> parse_legacy_cursor(std::string_view text, const std::string& tenant,
                                            const legacy_log::Index& index) {
  RETURN_IF_ERROR(split_legacy_cursor(text));
  const Json json = Json::parse(text);
  LegacyPositions positions;
  for (const auto& [key, value] : json.items()) {
    std::string_view fields = key;
    std::size_t store_index = 0;
    if (!take_number(fields, '/', store_index) || fields != tenant) continue;
    std::optional<LegacyPosition> position;
    if (value.is_string()) position = parse_text_position(value.get<std::string>());
    if (value.is_object()) {
      const std::string name = fmt::format("{}/summary-{}", store_index, value.value("summary", Json()).dump());
      position = parse_object_position(value, index.summaries().contains(name) ? index.summaries().at(name) : "");
    }
    if (!position) return make_cursor_error();
    positions[store_index] = std::move(*position);
  }
  return positions;
}

Result<PassedReleases> convert_legacy_cursor(BlobStore& first_store, std::string_view text, const std::string& tenant) {
  const auto make_damage_error = [&](const std::string& key) {
    return make_error(ErrorCode::Corrupt, "{}/{}/{} is absent or damaged; start a new cursor with --since",
                      first_store.get_location(), kStoreStateDirectory, key);
  };
  ASSIGN_OR_RETURN(const auto record, first_store.read_record(get_legacy_index_key(tenant)));
  legacy_log::Index index;
  if (record && !parse_checked_record(*record, index)) return make_damage_error(get_legacy_index_key(tenant));
  ASSIGN_OR_RETURN(LegacyPositions positions, parse_legacy_cursor(text, tenant, index));
  const auto has_heads = [](const auto& position) { return !position.second.heads.empty(); };
  if (!record && std::ranges::any_of(positions, has_heads)) return make_cursor_error();
  PassedReleases passed{index.lineage_id(), index.epoch()};
  for (std::int64_t page_number = 0; page_number < index.page_count(); ++page_number) {
    const std::string key = get_legacy_page_key(tenant, page_number);
    ASSIGN_OR_RETURN(const auto page_text, first_store.read_record(key));
    legacy_log::Page page;
    if (!parse_checked_record(page_text.value_or(""), page) || page.chain_indices_size() != page.entry_numbers_size())
      return make_damage_error(key);
    for (int offset = 0; offset < page.entry_numbers_size(); ++offset) {
      LegacyLogEntry entry{.number = page.entry_numbers(offset)};
      if (entry.number == 0 || std::cmp_greater_equal(page.chain_indices(offset), page.chains_size())) continue;
      const legacy_log::Page::Chain& chain = page.chains(static_cast<int>(page.chain_indices(offset)));
      std::string_view name = chain.name();
      if (!take_chain_name(name, entry.chain) || !positions[chain.store_index()].has_passed(entry)) continue;
      const std::int64_t sequence = page_number * kLegacyIndexPageSize + offset + 1;
      if (passed.bounds.empty() || passed.bounds.back() != sequence - 1)
        passed.bounds.insert(passed.bounds.end(), 2, sequence);
      passed.bounds.back() = sequence;
    }
  }
  return passed;
}

}  // namespace crossflow
