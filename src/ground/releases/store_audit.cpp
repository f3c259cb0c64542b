#include "ground/releases/store_audit.hpp"

#include <bitset>
#include <charconv>
#include <set>

#include "base/core/timestamp.hpp"
#include "ground/ledger/release_protocol/ledger.hpp"
#include "ground/ledger/rollback_detection/store_history.hpp"
#include "ground/store/store_identity.hpp"

namespace crossflow {
namespace {

/// Needs about one bit for each number of a dense range.
class NumberSet {
 public:
  void add_number(std::uint64_t number) { blocks_[number / kBlockSize].set(number % kBlockSize); }

  /// Returns 0 if the set has no smaller number.
  [[nodiscard]] std::uint64_t find_previous_number(std::uint64_t number) const {
    for (auto block = std::reverse_iterator(blocks_.upper_bound(number / kBlockSize)); block != blocks_.rend();
         ++block) {
      const std::uint64_t first_number = block->first * kBlockSize;
      for (std::uint64_t offset = std::min(kBlockSize, number - first_number); offset-- > 0;) {
        if (block->second[offset]) return first_number + offset;
      }
    }
    return 0;
  }

 private:
  static constexpr std::uint64_t kBlockSize = 4096;

  std::map<std::uint64_t, std::bitset<kBlockSize>> blocks_;
};

class LedgerAudit {
 public:
  explicit LedgerAudit(const ReleaseOptions& options)
      : tenant_(options.tenant), file_ids_(options.file_ids.begin(), options.file_ids.end()) {}

  Result<> audit_store(StoreBackend& backend) {
    const std::string location = backend.get_location();
    const auto directories = list_history_directories(backend);
    // The history names the files of all tenants, so only the operator can read it.
    if (!directories && tenant_ && directories.error().code != ErrorCode::Unavailable) return {};
    RETURN_IF_ERROR(directories);
    const std::optional<StoreIdentity> identity = read_store_identity(backend).value_or(std::nullopt);
    is_accepted_ = false;
    if (!identity && !directories->empty()) report_loss(fmt::format("the identity record of {}", location));
    if (identity && identity->generation > 0) {
      fmt::print(stderr, "crossflow: note: {} was adopted at {}, so it may lack earlier releases\n", location,
                 format_timestamp(WallTime(identity->creation_time_ms * 1ms)));
    }
    for (const HistoryDirectory& directory : *directories) {
      is_accepted_ = identity && directory.store_id != identity->id;
      RETURN_IF_ERROR(audit_chain(backend, directory));
    }
    return {};
  }

  [[nodiscard]] std::size_t get_loss_count() const { return loss_count_; }

 private:
  Result<> audit_chain(StoreBackend& backend, const HistoryDirectory& directory) {
    NumberSet numbers;
    RETURN_IF_ERROR(backend.visit_entries(directory.get_key(), [&](std::string_view name) {
      std::uint64_t number = 0;
      std::from_chars(name.data(), name.data() + name.size(), number);
      if (directory.get_entry_key(number).ends_with(fmt::format("/{}", name))) numbers.add_number(number);
      return Result<>();
    }));
    std::uint64_t unread_number = UINT64_MAX;
    for (std::uint64_t number = numbers.find_previous_number(UINT64_MAX); number > 0;) {
      if (number <= unread_number) {
        ASSIGN_OR_RETURN(auto entry, read_history_entry(backend, directory, number));
        if (!entry) report_loss(directory.get_entry_key(number));
        if (entry) unread_number = number - entry->span;
        if (entry) RETURN_IF_ERROR(audit_files(backend, std::move(entry->files)));
      }
      // A listing can omit an entry that was created during it.
      const std::uint64_t first_absent_number = numbers.find_previous_number(number) + 1;
      if (first_absent_number < number && backend.has_entry(directory.get_entry_key(first_absent_number)) != true)
        report_loss(fmt::format("entries {} to {} of {}", first_absent_number, number - 1, directory.get_key()));
      number = first_absent_number - 1;
    }
    return {};
  }

  Result<> audit_files(StoreBackend& backend, std::vector<HistoryFile> files) {
    std::erase_if(files, [&](const HistoryFile& file) {
      return tenant_.value_or(file.key.tenant) != file.key.tenant ||
             (!file_ids_.empty() && !file_ids_.contains(file.key.file_id));
    });
    std::vector<Result<bool>> have_records(files.size());
    const auto find_record = [&](std::size_t index) {
      have_records[index] = backend.has_entry(get_ledger_record_key(files[index].key));
      return Result<>();
    };
    run_in_parallel(files.size(), find_record, backend.get_max_caller_count());
    for (std::size_t index = 0; index < files.size(); ++index) {
      const FileKey& key = files[index].key;
      ASSIGN_OR_RETURN(const bool has_record, have_records[index]);
      if (!has_record && lost_keys_.emplace(key, is_accepted_).second)
        report_loss(fmt::format("the ledger record of {}/{}", key.tenant, key.file_id));
    }
    return {};
  }

  void report_loss(std::string_view subject) {
    fmt::print(stderr, "crossflow: LOST{}: {}\n", is_accepted_ ? " before the adoption" : "", subject);
    if (!is_accepted_) ++loss_count_;
  }

  const std::optional<std::string> tenant_;
  const std::set<std::string> file_ids_;
  bool is_accepted_ = false;  // The current chain precedes an adoption.
  std::set<std::pair<FileKey, bool>> lost_keys_;
  std::size_t loss_count_ = 0;
};

}  // namespace

Result<> report_ledger_losses(std::span<const CheckedStore> stores, const ReleaseOptions& options) {
  LedgerAudit audit(options);
  for (const CheckedStore& store : stores) RETURN_IF_ERROR(audit.audit_store(*store.backend));
  if (audit.get_loss_count() == 0) return {};
  return make_error(ErrorCode::Corrupt, "the store has lost {} of its records", audit.get_loss_count());
}

}  // namespace crossflow
