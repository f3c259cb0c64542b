#include "ground/releases/tenant_delivery.hpp"

#include <nlohmann/json.hpp>
#include <tuple>

#include "base/core/field_parser.hpp"
#include "base/core/json_text.hpp"
#include "base/crypto/sha256.hpp"
#include "ground/releases/product_events.hpp"
#include "ground/releases/release_selection.hpp"
#include "ground/store/store_identity.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::json;

/// In a .finished record, this and the content's hash follow the location of a copy.
constexpr std::string_view kCopiedHashPrefix = "\ncopied sha256 ";

std::optional<std::string> find_copied_hash(const std::string& finished_text) {
  const std::size_t offset = finished_text.rfind(kCopiedHashPrefix);
  if (offset == std::string::npos) return std::nullopt;
  return finished_text.substr(offset + kCopiedHashPrefix.size());
}

/// A directory with the refusals of a file's copies, and with the copy records that succeed them.
constexpr std::string_view kSuccessorsKind = "successors";
constexpr const char* kRefusalSuffix = ".refused";

std::string get_successor_kind(const std::string& copy_text) {
  return fmt::format("{}/{}", kSuccessorsKind, to_hex(compute_sha256(as_byte_view(copy_text))));
}

bool is_same_copy(std::string_view handle, std::string_view other_handle) {
  return take_field(handle, '\n') == take_field(other_handle, '\n');
}

}  // namespace

std::string encode_copy_record(const CopyRecord& record) {
  Json json{{"destination", record.destination}, {"path", record.path}, {"handle", record.handle}};
  if (!record.sha256.empty()) json["sha256"] = record.sha256;
  return dump_json(json) + "\n";
}

Result<CopyRecord> parse_copy_record(std::string_view text) {
  try {
    const Json json = Json::parse(text);
    CopyRecord record{json.at("destination"), json.at("path"), json.at("handle"), json.value("sha256", "")};
    if (!record.path.starts_with('/') && ("/" + record.path + "/").find("/../") == std::string::npos) return record;
    return make_error(ErrorCode::Corrupt, "the path {:?} of a copy record leaves its destination", record.path);
  } catch (const Json::exception& exception) {
    return make_error(ErrorCode::Corrupt, "invalid copy record: {}", exception.what());
  }
}

Result<> DeliveryContext::check_file_store(const std::string& file_id) const {
  const StorePosition position{store.get_store_index({tenant, file_id}), store.get_store_count()};
  if (position.index == 0) return {};
  const Result<> result = store.get_store(position.index).access_records([&](StoreBackend& backend) {
    return open_store_format(backend, position, /*is_read_only=*/true);
  });
  return result ? result : make_error(ErrorCode::Unavailable, "{}", result.error().message);
}

Result<bool> DeliveryContext::awaits_delivery(const std::string& file_id, const LedgerRecord* logged_record) const {
  ASSIGN_OR_RETURN(const bool is_finished, records.has_entry(get_key(file_id, "finished")));
  if (is_finished) return false;
  const Result<LedgerRecord> record = read_published_record(store, {tenant, file_id});
  if (!record && logged_record == nullptr) return true;
  const auto content = store.open_release(record ? *record : *logged_record);
  return content || content.error().code != ErrorCode::NotFound;
}

Result<> DeliveryContext::enqueue_files(const std::string& directory, std::span<const std::string> file_ids,
                                        const std::string& text) const {
  if (file_ids.empty()) return {};
  std::vector<StoreRecord> entries;
  for (const std::string& file_id : file_ids) entries.push_back({fmt::format("{}/{}", directory, file_id), text});
  const BatchResults created = records.create_records(entries);
  for (std::size_t index = 0; index < entries.size(); ++index)
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, created[index]));
  return records.sync_records(directory);
}

Result<std::optional<std::string>> TenantDelivery::deliver_release(const LedgerRecord& record) {
  auto location = try_delivery(record);
  if (!location && location.error().code == ErrorCode::AlreadyExists) location = try_delivery(record);
  if (location && destination_ != nullptr) destination_->close_copies(get_copy_tag(record));
  return location;
}

Result<std::optional<std::string>> TenantDelivery::read_finished_record(const LedgerRecord& record) {
  const std::string& file_id = record.key.file.file_id;
  const std::string key = context_.get_key(file_id, "finished");
  ASSIGN_OR_RETURN(auto text, records_.read_record(key));
  if (!text || text->empty() || find_copied_hash(*text) ||
      text->find(fmt::format("/{}/{}", context_.tenant, file_id)) != std::string::npos ||
      std::ranges::any_of(list_candidate_paths(record), [&](const auto& path) { return text->ends_with("/" + path); }))
    return text;
  return make_error(ErrorCode::Corrupt, "the record {} names no location of this file; deliver it with --again", key);
}

Result<std::optional<std::string>> TenantDelivery::try_delivery(const LedgerRecord& record) {
  const std::string& file_id = record.key.file.file_id;
  const std::string sha256 = to_hex(record.release->sha256);
  ASSIGN_OR_RETURN(const auto finished_text, read_finished_record(record));
  if (finished_text)
    return find_copied_hash(*finished_text).value_or(sha256) == sha256 ? std::nullopt : reset_stale_records(record);
  // Releases of format 1 enter the log long after their tenant may have taken them.
  if (store_format_1::has_started_attempt(record.attempt_id)) {
    const auto content = context_.store.open_release(record);
    if (!content && content.error().code == ErrorCode::NotFound) return std::nullopt;
  }
  ASSIGN_OR_RETURN(std::optional<std::string> location,
                   destination_ != nullptr ? copy_release(record) : std::optional(context_.store.get_location(record)));
  if (!location) return std::nullopt;
  if (context_.send_event) {
    ASSIGN_OR_RETURN(const auto repetitions, records_.read_record(context_.get_key(file_id, "repetitions")));
    RETURN_IF_ERROR(context_.commit_records());  // The event lets the tenant take the file.
    RETURN_IF_ERROR(context_.send_event("file.delivered", context_.tenant + "/" + file_id + repetitions.value_or(""),
                                        record.release->release_time, encode_located_record(record, *location)));
  }
  if (const auto product = find_product(*record.release)) {
    RETURN_IF_ERROR(records_.replace_record(context_.get_key(product->id, "members/" + file_id), *location + "\n"));
    RETURN_IF_ERROR(records_.sync_records(get_parent_path(context_.get_key(product->id, "members"))));
  }
  const std::string text =
      destination_ != nullptr ? fmt::format("{}{}{}", *location, kCopiedHashPrefix, sha256) : *location;
  RETURN_IF_ERROR(records_.replace_record(context_.get_key(file_id, "finished"), text));
  return location;
}

Result<std::optional<std::string>> TenantDelivery::reset_stale_records(const LedgerRecord& record) {
  ASSIGN_OR_RETURN(const LedgerRecord current_record, read_published_record(context_.store, record.key.file));
  // The log can list a release that the ledger has lost. Its successor has its own entry.
  if (current_record.release->sha256 != record.release->sha256) return std::nullopt;
  RETURN_IF_ERROR(prepare_repetition(record.key.file.file_id));
  return make_error(ErrorCode::AlreadyExists, "the file ID was delivered with other content before");
}

Result<bool> TenantDelivery::is_copied(const LedgerRecord& record) {
  ASSIGN_OR_RETURN(const auto text, records_.read_record(context_.get_key(record.key.file.file_id, "finished")));
  if (!text) return false;
  if (const auto sha256 = find_copied_hash(*text)) return *sha256 == to_hex(record.release->sha256);
  // Earlier versions recorded only a location, as an announcement of the store's own file does under any store path.
  if (*text == context_.store.get_location(record)) return false;
  for (const std::string& path : list_candidate_paths(record)) {
    if (text->ends_with("/" + path) && !text->ends_with("/" + record.path)) return true;
    if (destination_ != nullptr && *text == destination_->get_location() + "/" + path)
      return destination_->has_content(path, *record.release);
  }
  return false;
}

Result<TenantDelivery::CopySelection> TenantDelivery::find_selected_copy(const std::string& file_id) {
  for (CopySelection selection;;) {
    ASSIGN_OR_RETURN(selection.text, records_.read_record(context_.get_key(file_id, selection.kind)));
    if (!selection.text) return selection;
    std::string kind = get_successor_kind(*selection.text);
    ASSIGN_OR_RETURN(const auto refusal, records_.read_record(context_.get_key(file_id, kind + kRefusalSuffix)));
    if (refusal != selection.text) return selection;
    // The writer of the refusal may have crashed before its sync.
    RETURN_IF_ERROR(records_.sync_records(context_.get_key(file_id, kSuccessorsKind)));
    RETURN_IF_ERROR(context_.commit_records());
    ASSIGN_OR_RETURN(const auto copies, read_copies(file_id, selection.kind));
    for (const CopyRecord& copy : copies) RETURN_IF_ERROR(destination_->discard_copy(copy.path, copy.handle));
    selection.kind = std::move(kind);
  }
}

Result<std::optional<std::string>> TenantDelivery::copy_release(const LedgerRecord& record) {
  const std::string& file_id = record.key.file.file_id;
  ASSIGN_OR_RETURN(auto published_location, records_.read_record(context_.get_key(file_id, "published")));
  ASSIGN_OR_RETURN(CopySelection selection, find_selected_copy(file_id));
  auto& [kind, text] = selection;
  if (text) {
    ASSIGN_OR_RETURN(const CopyRecord copy, parse_copy_record(*text));
    if (!copy.sha256.empty() && copy.sha256 != to_hex(record.release->sha256)) return reset_stale_records(record);
    if (published_location == copy.get_location()) {
      RETURN_IF_ERROR(context_.commit_records());
      if (copy.destination == destination_->get_location()) destination_->remove_tombstone(copy.handle);
      return published_location;
    }
  }
  PathReservation path;
  if (!text) {
    ASSIGN_OR_RETURN(path, paths_.select_path(*destination_, record));
    ASSIGN_OR_RETURN(text, register_copy(record, *path, kind));
  }
  if (kind != "copy") RETURN_IF_ERROR(records_.sync_records(context_.get_key(file_id, kSuccessorsKind)));
  // Another process may have finished the delivery, and removed its copy record, since the caller's check. It removes
  // the last record only after the content.
  ASSIGN_OR_RETURN(const auto finished_text, read_finished_record(record));
  const bool is_finished = finished_text.has_value();
  const Result<> content = path && !is_finished ? context_.store.open_release(record).map([](auto&&) {}) : Result<>();
  RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, content));
  RETURN_IF_ERROR(context_.commit_records());
  if (is_finished || !content) {
    RETURN_IF_ERROR(discard_staged_copies(record));
    RETURN_IF_ERROR(discard_copies(file_id, kind));
    RETURN_IF_ERROR(content);
    return std::nullopt;
  }
  ASSIGN_OR_RETURN(const CopyRecord copy, parse_copy_record(*text));
  std::ignore = discard_staged_copies(record, copy.handle);  // The expiry repeats it.

  ASSIGN_OR_RETURN(const bool is_published, publish_copy(record, copy));
  if (is_published) return copy.get_location();
  const std::string refusal_key = context_.get_key(file_id, get_successor_kind(*text) + kRefusalSuffix);
  RETURN_IF_ERROR(records_.replace_record(refusal_key, *text).and_then(context_.check_store));
  RETURN_IF_ERROR(find_selected_copy(file_id));
  return make_error(ErrorCode::AlreadyExists, "another writer has interfered with {}", copy.get_location());
}

Result<bool> TenantDelivery::publish_copy(const LedgerRecord& record, const CopyRecord& copy) {
  const std::string& file_id = record.key.file.file_id;
  const std::shared_lock publication_lock(publication_mutex_);
  if (is_stopping_) return make_error(ErrorCode::Unavailable, "the process is stopping");
  const auto make_unknown_error = [&] {
    return make_error(ErrorCode::Conflict, "cannot tell whether the tenant has had {}; copy it again with --again",
                      copy.get_location());
  };
  if (copy.destination != destination_->get_location()) return make_unknown_error();
  std::unique_lock lock(mutex_);
  const bool is_published = unrecorded_publications_.contains(file_id) && unrecorded_publications_.at(file_id) == copy;
  lock.unlock();
  ASSIGN_OR_RETURN(const CopyOutcome outcome,
                   is_published ? CopyOutcome::Published : destination_->publish_copy(copy.path, copy.handle));
  if (outcome != CopyOutcome::Published) {
    ASSIGN_OR_RETURN(const bool is_visible, destination_->has_content(copy.path, *record.release));
    if (!is_visible && outcome == CopyOutcome::Absent) return make_unknown_error();
    if (!is_visible) return false;
    RETURN_IF_ERROR(destination_->discard_copy(copy.path, copy.handle));
  }
  RETURN_IF_ERROR(record_publication(file_id, copy));
  destination_->remove_tombstone(copy.handle);
  return true;
}

Result<> TenantDelivery::record_publication(const std::string& file_id, const CopyRecord& copy) {
  Result<> result = records_.replace_record(context_.get_key(file_id, "published"), copy.get_location())
                        .and_then(context_.check_store);
  const std::lock_guard lock(mutex_);
  if (result) {
    unrecorded_publications_.erase(file_id);
  } else {
    unrecorded_publications_[file_id] = copy;
  }
  return result;
}

Result<> TenantDelivery::stop_publications() {
  is_stopping_ = true;
  const std::lock_guard publication_lock(publication_mutex_);
  for (const auto& [file_id, copy] : std::map(unrecorded_publications_))
    RETURN_IF_ERROR(record_publication(file_id, copy));
  return {};
}

Result<std::string> TenantDelivery::register_copy(const LedgerRecord& record, const std::string& path,
                                                  const std::string& kind) {
  ASSIGN_OR_RETURN(const CopyRecord copy, stage_copy(record, path));
  const std::string key = context_.get_key(record.key.file.file_id, kind);
  ASSIGN_OR_RETURN(std::string text, records_.register_record(key, encode_copy_record(copy)));
  ASSIGN_OR_RETURN(const CopyRecord selected_copy, parse_copy_record(text));
  // Another process may have overwritten the staging record that lists this copy.
  if (!is_same_copy(selected_copy.handle, copy.handle)) RETURN_IF_ERROR(destination_->discard_copy(path, copy.handle));
  return text;
}

Result<std::string> TenantDelivery::open_staged_copy(const LedgerRecord& record, const std::string& path) {
  const std::string& file_id = record.key.file.file_id;
  const std::string key = context_.get_key(file_id, "staging");
  ASSIGN_OR_RETURN(std::vector<CopyRecord> copies, read_copies(file_id, "staging"));
  if (!copies.empty() && copies.back().path == path && destination_->can_resume()) return copies.back().handle;
  ASSIGN_OR_RETURN(std::string handle, destination_->start_copy(path, get_copy_tag(record)));
  const CopyRecord own_copy{destination_->get_location(), path, handle};
  const auto list_copy = [&]() -> Result<std::string> {
    // Such a destination cannot list its copies, so concurrent processes must not overwrite each other's.
    if (copies.empty() && destination_->can_resume()) {
      const Result<> creation = records_.create_record(key, encode_copy_record(own_copy));
      if (creation || creation.error().code != ErrorCode::AlreadyExists) return creation.map([&] { return handle; });
      ASSIGN_OR_RETURN(copies, read_copies(file_id, "staging"));
      if (!copies.empty() && copies.back().path == path) return copies.back().handle;
    }
    copies.push_back(own_copy);
    std::string text;
    for (const CopyRecord& copy : copies) text += encode_copy_record(copy);
    return records_.replace_record(key, text).map([&] { return handle; });
  };
  Result<std::string> listed_handle =
      list_copy().and_then([&](const std::string& other) { return context_.check_store().map([&] { return other; }); });
  if (listed_handle != handle) std::ignore = destination_->discard_copy(path, handle);
  return listed_handle;
}

Result<CopyRecord> TenantDelivery::stage_copy(const LedgerRecord& record, const std::string& path) {
  const std::string& file_id = record.key.file.file_id;
  ASSIGN_OR_RETURN(const auto content, context_.store.open_release(record));
  ASSIGN_OR_RETURN(const std::string staged_handle, open_staged_copy(record, path));
  const Result<std::string> handle = destination_->stage_copy(path, staged_handle, *content, *record.release);
  if (handle) return CopyRecord{destination_->get_location(), path, *handle, to_hex(record.release->sha256)};
  const ErrorCode code = handle.error().code;
  const bool is_resumable =
      destination_->can_resume() && (code == ErrorCode::Unavailable || code == ErrorCode::Unauthenticated);
  if (!destination_->can_resume()) std::ignore = destination_->discard_copy(path, staged_handle);
  // Another process may have selected one of the copies, and discarded this one.
  ASSIGN_OR_RETURN(const CopySelection selection, find_selected_copy(file_id));
  ASSIGN_OR_RETURN(const bool is_finished, records_.has_entry(context_.get_key(file_id, "finished")));
  if (selection.text || is_finished) return make_error(ErrorCode::AlreadyExists, "another process has copied the file");
  if (!is_resumable) std::ignore = discard_copies(file_id, "staging");
  return tl::make_unexpected(handle.error());
}

Result<std::vector<CopyRecord>> TenantDelivery::read_copies(const std::string& file_id, std::string_view kind) {
  ASSIGN_OR_RETURN(const auto text, records_.read_record(context_.get_key(file_id, kind)));
  std::vector<CopyRecord> copies;
  for (std::string_view lines = text ? *text : std::string_view(); !lines.empty();) {
    ASSIGN_OR_RETURN(CopyRecord copy, parse_copy_record(take_field(lines, '\n')));
    if (destination_ != nullptr && copy.destination == destination_->get_location()) copies.push_back(std::move(copy));
  }
  return copies;
}

Result<> TenantDelivery::discard_copies(const std::string& file_id, std::string_view kind,
                                        const std::string& kept_handle, const std::vector<CopyRecord>& other_copies) {
  ASSIGN_OR_RETURN(auto copies, read_copies(file_id, kind));
  copies.insert(copies.end(), other_copies.begin(), other_copies.end());
  for (const CopyRecord& copy : copies) {
    if (is_same_copy(kept_handle, copy.handle)) continue;
    if (!kept_handle.empty()) {
      // If another process has refused the kept copy since, `copy` may be its successor.
      ASSIGN_OR_RETURN(const CopySelection selection, find_selected_copy(file_id));
      if (parse_copy_record(selection.text.value_or("")).value_or(CopyRecord()).handle != kept_handle) return {};
    }
    RETURN_IF_ERROR(destination_->discard_copy(copy.path, copy.handle));
  }
  return records_.remove_record(context_.get_key(file_id, kind));
}

Result<> TenantDelivery::discard_staged_copies(const LedgerRecord& record, const std::string& kept_handle) {
  std::vector<CopyRecord> copies;
  if (destination_ != nullptr) {
    for (std::string& handle : destination_->list_copies(get_copy_tag(record)))
      copies.push_back({.handle = std::move(handle)});
  }
  return discard_copies(record.key.file.file_id, "staging", kept_handle, copies);
}

Result<> TenantDelivery::remove_copy_records(const std::string& file_id) {
  const Result<> result = find_selected_copy(file_id).and_then(
      [&](const auto& selection) { return discard_copies(file_id, selection.kind); });
  RETURN_IF_ERROR(ignore_error(ErrorCode::Corrupt, result));
  RETURN_IF_ERROR(records_.remove_record(context_.get_key(file_id, "copy")));
  return records_.remove_directory(context_.get_key(file_id, kSuccessorsKind));
}

Result<> TenantDelivery::prepare_repetition(const std::string& file_id) {
  const std::string key = context_.get_key(file_id, "repetitions");
  ASSIGN_OR_RETURN(const auto repetitions, records_.read_record(key));
  RETURN_IF_ERROR(records_.replace_record(key, repetitions.value_or("") + "/again"));
  // Only the copy record tells which content was published, so it is removed later.
  RETURN_IF_ERROR(records_.remove_record(context_.get_key(file_id, "published")));
  RETURN_IF_ERROR(remove_copy_records(file_id));
  return records_.remove_record(context_.get_key(file_id, "finished"));
}

Result<> TenantDelivery::remove_step_records(std::span<const std::string> file_ids) {
  std::vector<std::string> keys;
  for (const std::string& file_id : file_ids) {
    for (const char* kind : {"copy", "published"}) keys.push_back(context_.get_key(file_id, kind));
  }
  return destination_ != nullptr ? records_.remove_records(keys) : Result<>();
}

Result<> TenantDelivery::expire_records(const LedgerRecord& record) {
  RETURN_IF_ERROR(discard_staged_copies(record));
  RETURN_IF_ERROR(remove_copy_records(record.key.file.file_id));
  std::vector<std::string> keys;
  for (const char* kind : {"published", "repetitions", "finished"})
    keys.push_back(context_.get_key(record.key.file.file_id, kind));
  const auto content = context_.store.open_release(record);
  if (content || content.error().code == ErrorCode::Corrupt) {
    keys.resize(1);
  } else if (content.error().code != ErrorCode::NotFound) {
    return tl::make_unexpected(content.error());
  } else {
    RETURN_IF_ERROR(context_.check_file_store(record.key.file.file_id));
  }
  return records_.remove_records(keys);
}

}  // namespace crossflow
