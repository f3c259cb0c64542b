#include "ground/ledger/rollback_detection/store_history.hpp"

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/core/json_text.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::json;

}  // namespace

HistoryFile make_history_file(const LedgerRecord& record) {
  std::uint64_t hash = record.release ? 1 : 2;
  for (const std::uint8_t byte : record.key.manifest_hash) hash = mix_bits(hash ^ byte);
  return {record.key.file, static_cast<std::uint32_t>(hash)};
}

std::string encode_history_entry(const HistoryEntry& entry) {
  Json files = Json::array();
  for (const HistoryFile& file : entry.files)
    files.push_back(Json::array({file.key.tenant, file.key.file_id, file.outcome_hash}));
  return dump_json(Json{{"span", entry.span}, {"new_file_count", entry.new_file_count}, {"files", std::move(files)}}) +
         "\n";
}

Result<HistoryEntry> parse_history_entry(std::string_view text) {
  try {
    const Json json = Json::parse(text);
    if (!json.at("span").is_number_unsigned() || !json.at("new_file_count").is_number_unsigned())
      return make_error(ErrorCode::Corrupt, "span or new_file_count of a history entry is not an unsigned integer");
    HistoryEntry entry{.span = json.at("span"), .new_file_count = json.at("new_file_count")};
    for (const Json& file : json.at("files")) {
      FileKey key{file.at(0), file.at(1)};
      if (!validate_file_key(key) || !file.at(2).is_number_unsigned())
        return make_error(ErrorCode::Corrupt, "file {} of a history entry is invalid", entry.files.size());
      entry.files.push_back({std::move(key), file.at(2)});
    }
    if (entry.span > 0 && entry.new_file_count > 0 && entry.new_file_count <= entry.files.size()) return entry;
    return make_error(ErrorCode::Corrupt, "a history entry of {} files has span {} and new_file_count {}",
                      entry.files.size(), entry.span, entry.new_file_count);
  } catch (const Json::exception& exception) {
    return make_error(ErrorCode::Corrupt, "invalid history entry: {}", exception.what());
  }
}

std::string HistoryDirectory::get_key() const {
  return fmt::format("{}/{}-{}-{:08x}-{:016x}", kHistoryArea, chain.start_time_ms, chain.node, chain.nonce, store_id);
}

std::string HistoryDirectory::get_entry_key(std::uint64_t number) const {
  return fmt::format("{}/{:012}", get_key(), number);
}

Result<std::vector<HistoryDirectory>> list_history_directories(StoreBackend& backend) {
  ASSIGN_OR_RETURN(const auto names, backend.list_entries(std::string(kHistoryArea)));
  std::vector<HistoryDirectory> directories;
  for (const std::string& name : names) {
    HistoryDirectory directory;
    char separator = 0;
    std::istringstream(name) >> directory.chain.start_time_ms >> separator >> directory.chain.node >> separator >>
        std::hex >> directory.chain.nonce >> separator >> directory.store_id;
    if (directory.get_key() == fmt::format("{}/{}", kHistoryArea, name)) directories.push_back(directory);
  }
  std::ranges::stable_sort(directories, {}, [](const auto& directory) { return directory.chain.start_time_ms; });
  return directories;
}

Result<std::uint64_t> find_history_head(StoreBackend& backend, const HistoryDirectory& directory, std::uint64_t head) {
  return find_last_number(head,
                          [&](std::uint64_t number) { return backend.has_entry(directory.get_entry_key(number)); });
}

Result<std::optional<HistoryEntry>> read_history_entry(StoreBackend& backend, const HistoryDirectory& directory,
                                                       std::uint64_t number) {
  ASSIGN_OR_RETURN(const auto text, backend.read_record(directory.get_entry_key(number)));
  if (!text) return std::nullopt;
  Result<HistoryEntry> entry = parse_history_entry(*text);
  if (!entry || entry->span > number) return std::nullopt;
  return std::move(*entry);
}

}  // namespace crossflow
