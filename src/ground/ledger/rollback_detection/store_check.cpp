#include "ground/ledger/rollback_detection/store_check.hpp"

#include <system_error>

#include "ground/ledger/release_protocol/release_log.hpp"
#include "ground/store/store_identity.hpp"

namespace crossflow {
namespace {

/// A tenant's lack of access is not transient.
bool is_transient(const Error& error) {
  return error.code == ErrorCode::Unavailable ||
         (error.code == ErrorCode::Io &&
          error.message.find(std::generic_category().message(EACCES)) == std::string::npos);
}

}  // namespace

Result<std::optional<std::string>> find_identity_change(StoreBackend& backend, const StoreIdentity& identity) {
  const auto stored_identity = read_store_identity(backend);
  if (!stored_identity && stored_identity.error().code != ErrorCode::Conflict)
    return tl::make_unexpected(stored_identity.error());
  if (stored_identity && *stored_identity == identity) return std::nullopt;
  return "its identity record has changed or disappeared";
}

Result<std::optional<std::string>> find_rollback(StoreBackend& backend, const HistoryDirectory& directory,
                                                 std::uint64_t entry_number) {
  const std::string key = directory.get_entry_key(entry_number);
  ASSIGN_OR_RETURN(const bool exists, backend.has_entry(key));
  if (exists) return std::nullopt;
  return fmt::format("it is older than the fleet's receipts: it has no {}/{}", kStoreStateDirectory, key);
}

Result<std::unique_ptr<StoreCheck>> StoreCheck::open(StoreBackend& backend) {
  std::unique_ptr<StoreCheck> check(new StoreCheck(backend));
  ASSIGN_OR_RETURN(const auto difference, check->find_difference());
  if (!difference) return check;
  return make_error(ErrorCode::NotFound, "{} is not a delivery store: {}", backend.get_location(), *difference);
}

Result<> StoreCheck::check_store() {
  ASSIGN_OR_RETURN(const auto difference, find_difference());
  if (!difference) return {};
  return make_error(ErrorCode::Conflict, "{} is not the store that this command opened: {}", backend_.get_location(),
                    *difference);
}

Result<std::optional<std::string>> StoreCheck::find_difference() {
  const std::lock_guard lock(mutex_);
  ASSIGN_OR_RETURN(const bool has_format, has_store_format(backend_));
  if (!has_format) return fmt::format("it has no {}/format", kStoreStateDirectory);
  ASSIGN_OR_RETURN(auto difference, identity_ ? find_identity_change(backend_, *identity_) : std::nullopt);
  if (!identity_ || difference) {
    const auto identity = read_store_identity(backend_);
    if (!identity && is_transient(identity.error())) return tl::make_unexpected(identity.error());
    if (!identity || !*identity) return difference;
    if (identity_ &&
        ((*identity)->lineage_id != identity_->lineage_id || (*identity)->generation <= identity_->generation))
      return difference;
    identity_ = *identity;
    newest_number_ = 0;
  }
  ASSIGN_OR_RETURN(difference,
                   newest_number_ > 0 ? find_rollback(backend_, newest_directory_, newest_number_) : std::nullopt);
  if (difference) return difference;
  // A tenant that can read the identity may still be unable to list the history.
  const auto directories = list_history_directories(backend_).value_or(std::vector<HistoryDirectory>());
  if (directories.empty() || directories.back().store_id != identity_->id) return std::nullopt;
  const std::uint64_t known_number = directories.back().chain == newest_directory_.chain ? newest_number_ : 0;
  ASSIGN_OR_RETURN(newest_number_, find_history_head(backend_, directories.back(), known_number));
  newest_directory_ = directories.back();
  return std::nullopt;
}

Result<> StoreCheck::check_log_import() {
  const auto identity = read_store_identity(backend_);
  if (!identity || (*identity && (*identity)->creation_time_ms != 0)) return {};
  ASSIGN_OR_RETURN(const bool is_imported, *identity ? backend_.has_entry(get_log_import_key((*identity)->id)) : false);
  ASSIGN_OR_RETURN(const auto tenants, backend_.list_entries(std::string(kLedgerArea)));
  if (is_imported || tenants.empty()) return {};
  return make_error(ErrorCode::Unavailable,
                    "the release log of {} lacks the releases of version 0.1.0 until a ground node has imported them",
                    backend_.get_location());
}

}  // namespace crossflow
