#include "ground/catalog/epoch_records.hpp"

#include <tuple>

#include "base/core/field_parser.hpp"
#include "ground/catalog/journal.hpp"
#include "ground/catalog/journal.pb.h"

namespace crossflow {
namespace {

std::string get_epoch_key(std::uint64_t epoch) { return fmt::format("{}/{}", kEpochArea, epoch); }

/// Returns 0 for the name of a temporary file.
std::uint64_t parse_epoch(std::string_view name) {
  std::uint64_t epoch = 0;
  return take_number(name, '.', epoch) ? epoch : 0;
}

std::uint64_t find_highest_epoch(const std::vector<std::string>& names) {
  std::uint64_t epoch = 0;
  for (const std::string& name : names) epoch = std::max(epoch, parse_epoch(name));
  return epoch;
}

std::string encode_epoch_record(const EpochRecord& record) {
  journal::EpochRecord message;
  message.set_epoch(record.epoch);
  message.set_nonce(record.nonce);
  message.set_loss_epoch(record.loss_epoch);
  message.set_store_index(record.store_index);
  message.mutable_copy_counts()->insert(record.copy_counts.begin(), record.copy_counts.end());
  for (const StoreRow& row : record.stores) {
    journal::Store& store = *message.add_stores();
    store.set_location(row.location);
    store.set_generation(row.identity.generation);
    store.set_creation_time_ms(row.identity.creation_time_ms);
    store.set_identity_id(row.identity.id);
    store.set_lineage_id(row.identity.lineage_id);
    store.set_adoption_epoch(row.adoption_epoch);
    store.set_use(static_cast<std::uint32_t>(row.use));
  }
  return encode_checked_record(message);
}

}  // namespace

Result<bool> has_catalog_store(BlobStore& store) {
  ASSIGN_OR_RETURN(const auto format, store.read_record(kFormatKey));
  if (!format || format == kCatalogStoreFormat) return format.has_value();
  return make_error(ErrorCode::UnsupportedFormat,
                    "it is a {:?}; an upgraded ground node migrates an earlier format, but only into an empty catalog",
                    format->substr(0, format->find('\n')));
}

Result<std::uint64_t> find_latest_epoch(BlobStore& store) {
  return store.list_entries(kEpochArea).map(find_highest_epoch);
}

Result<std::optional<EpochRecord>> read_latest_epoch_record(BlobStore& store) {
  ASSIGN_OR_RETURN(const bool exists, has_catalog_store(store));
  ASSIGN_OR_RETURN(const auto names, exists ? store.list_entries(kEpochArea) : std::vector<std::string>());
  const std::uint64_t epoch = find_highest_epoch(names);
  if (epoch == 0) return std::nullopt;
  ASSIGN_OR_RETURN(const auto text, store.read_record(get_epoch_key(epoch)));
  if (!text) return make_error(ErrorCode::Unavailable, "{} has just been replaced", get_epoch_key(epoch));
  journal::EpochRecord message;
  if (!parse_checked_record(*text, message) || std::cmp_greater_equal(message.store_index(), message.stores_size())) {
    return make_error(ErrorCode::Corrupt, "{}/{} is damaged; remove it, and run 'crossflow store adopt'",
                      kStoreStateDirectory, get_epoch_key(epoch));
  }
  EpochRecord record{.epoch = epoch,
                     .nonce = message.nonce(),
                     .store_index = message.store_index(),
                     .loss_epoch = message.loss_epoch(),
                     .copy_counts = {message.copy_counts().begin(), message.copy_counts().end()}};
  record.is_challenged = std::ranges::any_of(
      names, [](const std::string& name) { return fmt::format("{}/{}", kEpochArea, name) == kChallengeKey; });
  for (const journal::Store& row : message.stores()) {
    record.stores.push_back(
        {.identity = {static_cast<std::uint32_t>(record.stores.size()), kMaxStoreCount, row.generation(),
                      row.creation_time_ms(), row.identity_id(), row.lineage_id()},
         .location = row.location(),
         .use = static_cast<StoreUse>(std::min(row.use(), static_cast<std::uint32_t>(StoreUse::Lost))),
         .adoption_epoch = row.adoption_epoch()});
  }
  return record;
}

Result<std::optional<std::string>> read_catalog_pointer(BlobStore& store) {
  ASSIGN_OR_RETURN(const auto record, store.read_record(kCatalogLocationKey));
  if (!record) return std::nullopt;
  std::string_view text = *record;
  take_field(text, '\n');
  return std::string(take_field(text, '\n'));
}

std::string encode_catalog_pointer(std::size_t store_index, const std::string& catalog_location) {
  return fmt::format("store {}\n{}\n", store_index, catalog_location);
}

Result<> write_epoch_record(BlobStore& store, const EpochRecord& record, const std::string& catalog_location,
                            bool may_create) {
  const auto create_record = [&](const std::string& key, std::string_view text) {
    return ignore_error(ErrorCode::AlreadyExists, store.create_record(key, text));
  };
  ASSIGN_OR_RETURN(const bool exists, has_catalog_store(store));
  if (!exists) {
    if (!may_create) return make_error(ErrorCode::Unavailable, "it has vanished during the recovery");
    RETURN_IF_ERROR(store.create_store());
    RETURN_IF_ERROR(create_record(kFormatKey, kCatalogStoreFormat));
  }
  RETURN_IF_ERROR(store.create_area(std::string(kJournalArea)));
  RETURN_IF_ERROR(store.create_area(kEpochArea));
  // If another node has finished this epoch's record, its removal of temporary files can make this call fail.
  const Result<> creation = create_record(get_epoch_key(record.epoch), encode_epoch_record(record));
  ASSIGN_OR_RETURN(const auto latest, read_latest_epoch_record(store));
  if (!latest || latest->epoch < record.epoch) RETURN_IF_ERROR(creation);
  if (!latest || latest->epoch != record.epoch || latest->nonce != record.nonce)
    return make_error(ErrorCode::Unavailable, "another recovery has superseded that of epoch {}", record.epoch);
  RETURN_IF_ERROR(store.sync_records(kEpochArea));
  const std::string pointer = encode_catalog_pointer(record.store_index, catalog_location);
  ASSIGN_OR_RETURN(const auto stored_pointer, store.read_record(kCatalogLocationKey));
  if (stored_pointer && stored_pointer != pointer) RETURN_IF_ERROR(store.remove_record(kCatalogLocationKey));
  if (stored_pointer != pointer) RETURN_IF_ERROR(create_record(kCatalogLocationKey, pointer));
  for (const std::string& name : store.list_entries(kEpochArea).value_or(std::vector<std::string>())) {
    if (parse_epoch(name) < record.epoch) std::ignore = store.remove_record(fmt::format("{}/{}", kEpochArea, name));
  }
  return {};
}

}  // namespace crossflow
