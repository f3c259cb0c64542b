#include "releases/store_audit.hpp"

#include <charconv>
#include <set>

#include "base/timestamp.hpp"
#include "storage/store/store_history.hpp"
#include "storage/store/store_identity.hpp"

namespace crossflow {
namespace {

class LedgerAudit {
 public:
  LedgerAudit(DeliveryStore& store, const std::vector<FileKey>& listed_keys, const ReleaseOptions& options)
      : store_(store),
        listed_keys_(listed_keys),
        tenant_(options.tenant),
        file_ids_(options.file_ids.begin(), options.file_ids.end()) {}

  Result<> audit_location(const std::string& location) {
    ASSIGN_OR_RETURN(const auto backend, open_store_backend(location, {.is_read_only = true}));
    const auto directories = list_history_directories(*backend);
    // The history names the files of all tenants, so only the operator can read it.
    if (!directories && tenant_ && directories.error().code != ErrorCode::Unavailable) return {};
    RETURN_IF_ERROR(directories);
    const std::optional<StoreIdentity> identity = read_store_identity(*backend).value_or(std::nullopt);
    is_accepted_ = false;
    if (!identity && !directories->empty()) report_loss(fmt::format("the identity record of {}", location));
    if (identity && identity->generation > 0) {
      fmt::print(stderr, "crossflow: note: {} was adopted at {}, so it may lack earlier releases\n", location,
                 format_timestamp(WallTime(identity->creation_time_ms * 1ms)));
    }
    for (const HistoryDirectory& directory : *directories) {
      is_accepted_ = identity && directory.store_id != identity->id;
      RETURN_IF_ERROR(audit_chain(*backend, directory));
    }
    return {};
  }

  [[nodiscard]] std::size_t get_loss_count() const { return loss_count_; }

 private:
  Result<> audit_chain(StoreBackend& backend, const HistoryDirectory& directory) {
    ASSIGN_OR_RETURN(const auto names, backend.list_entries(directory.get_key()));
    std::vector<std::uint64_t> numbers;
    for (const std::string& name : names) {
      std::uint64_t number = 0;
      std::from_chars(name.data(), name.data() + name.size(), number);
      if (number == 0 || !directory.get_entry_key(number).ends_with('/' + name)) continue;
      // A listing can omit an entry that was created during it.
      const std::uint64_t expected_number = numbers.empty() ? 1 : numbers.back() + 1;
      if (number > expected_number && backend.has_entry(directory.get_entry_key(expected_number)) != true)
        report_loss(fmt::format("entries {} to {} of {}", expected_number, number - 1, directory.get_key()));
      numbers.push_back(number);
    }
    for (std::uint64_t unread_number = UINT64_MAX; !numbers.empty(); numbers.pop_back()) {
      if (numbers.back() > unread_number) continue;
      ASSIGN_OR_RETURN(const auto entry, read_history_entry(backend, directory, numbers.back()));
      if (!entry) {
        report_loss(directory.get_entry_key(numbers.back()));
        continue;
      }
      unread_number = numbers.back() - entry->span;
      for (const HistoryFile& file : entry->files) RETURN_IF_ERROR(audit_file(file.key));
    }
    return {};
  }

  Result<> audit_file(const FileKey& key) {
    if (tenant_.value_or(key.tenant) != key.tenant || (!file_ids_.empty() && !file_ids_.contains(key.file_id)) ||
        std::ranges::binary_search(listed_keys_, key)) {
      return {};
    }
    ASSIGN_OR_RETURN(const auto record, store_.read_record(key));
    if (!record && lost_keys_.emplace(key, is_accepted_).second)
      report_loss(fmt::format("the ledger record of {}/{}", key.tenant, key.file_id));
    return {};
  }

  void report_loss(std::string_view subject) {
    fmt::print(stderr, "crossflow: LOST{}: {}\n", is_accepted_ ? " before the adoption" : "", subject);
    if (!is_accepted_) ++loss_count_;
  }

  DeliveryStore& store_;
  const std::vector<FileKey>& listed_keys_;
  const std::optional<std::string> tenant_;
  const std::set<std::string> file_ids_;
  bool is_accepted_ = false;  // The current chain precedes an adoption.
  std::set<std::pair<FileKey, bool>> lost_keys_;
  std::size_t loss_count_ = 0;
};

}  // namespace

Result<> report_ledger_losses(DeliveryStore& store, const std::vector<FileKey>& listed_keys,
                              const ReleaseOptions& options) {
  LedgerAudit audit(store, listed_keys, options);
  for (const std::string& location : options.stores) RETURN_IF_ERROR(audit.audit_location(location));
  if (audit.get_loss_count() == 0) return {};
  return make_error(ErrorCode::Corrupt, "the store has lost {} of its records", audit.get_loss_count());
}

}  // namespace crossflow
