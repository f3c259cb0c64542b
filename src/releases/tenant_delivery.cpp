#include "releases/tenant_delivery.hpp"

#include <nlohmann/json.hpp>
#include <tuple>

#include "base/field_parser.hpp"
#include "base/json_text.hpp"
#include "releases/product_events.hpp"
#include "releases/release_selection.hpp"

namespace crossflow {

using Json = nlohmann::json;

std::string encode_copy_record(const CopyRecord& record) {
  return dump_json(Json{{"destination", record.destination}, {"path", record.path}, {"handle", record.handle}}) + "\n";
}

Result<CopyRecord> parse_copy_record(std::string_view text) {
  try {
    const Json json = Json::parse(text);
    CopyRecord record{json.at("destination"), json.at("path"), json.at("handle")};
    if (!record.path.starts_with('/') && ("/" + record.path + "/").find("/../") == std::string::npos) return record;
    return make_error(ErrorCode::Corrupt, "the path {:?} of a copy record leaves its destination", record.path);
  } catch (const Json::exception& exception) {
    return make_error(ErrorCode::Corrupt, "invalid copy record: {}", exception.what());
  }
}

Result<std::optional<std::string>> TenantDelivery::deliver_release(const LedgerRecord& record) {
  const std::string& file_id = record.key.file.file_id;
  ASSIGN_OR_RETURN(const bool is_finished, records_.has_entry(context_.get_key(file_id, "finished")));
  if (is_finished) return std::nullopt;
  // Releases of format 1 enter the log long after their tenant may have taken them.
  if (store_format_1::has_started_attempt(record.attempt_id)) {
    const auto content = context_.store.open_release(record);
    if (!content && content.error().code == ErrorCode::NotFound) return std::nullopt;
  }
  Result<std::string> location = destination_ != nullptr ? copy_release(record) : context_.store.get_location(record);
  if (!location && location.error().code == ErrorCode::AlreadyExists) location = copy_release(record);
  RETURN_IF_ERROR(location);
  if (context_.send_event) {
    ASSIGN_OR_RETURN(const auto repetitions, records_.read_record(context_.get_key(file_id, "repetitions")));
    RETURN_IF_ERROR(context_.commit_records());  // The event lets the tenant take the file.
    RETURN_IF_ERROR(context_.send_event("file.delivered", context_.tenant + "/" + file_id + repetitions.value_or(""),
                                        record.release->release_time, encode_located_record(record, *location)));
  }
  if (const auto product = find_product(*record.release)) {
    RETURN_IF_ERROR(records_.replace_record(context_.get_key(product->id, "members/" + file_id), "\n"));
    RETURN_IF_ERROR(records_.sync_records(get_parent_path(context_.get_key(product->id, "members"))));
  }
  RETURN_IF_ERROR(records_.replace_record(context_.get_key(file_id, "finished"), *location));
  return *location;
}

Result<std::string> TenantDelivery::copy_release(const LedgerRecord& record) {
  const std::string& file_id = record.key.file.file_id;
  ASSIGN_OR_RETURN(auto published_location, records_.read_record(context_.get_key(file_id, "published")));
  const std::string key = context_.get_key(file_id, "copy");
  if (published_location) return std::move(*published_location);
  ASSIGN_OR_RETURN(auto text, records_.read_record(key));
  PathReservation path;
  if (!text) {
    ASSIGN_OR_RETURN(path, select_path(record));
    ASSIGN_OR_RETURN(text, stage_copy(record, *path));
    ASSIGN_OR_RETURN(text, records_.register_record(key, *text));
  }
  // Another process may have finished the delivery, and removed its copy record, since the caller's check.
  ASSIGN_OR_RETURN(auto finished_location, records_.read_record(context_.get_key(file_id, "finished")));
  RETURN_IF_ERROR(context_.commit_records());
  if (finished_location) {
    RETURN_IF_ERROR(discard_copies(file_id, "staging"));
    return std::move(*finished_location);
  }
  ASSIGN_OR_RETURN(const CopyRecord copy, parse_copy_record(*text));
  RETURN_IF_ERROR(discard_copies(file_id, "staging", copy.handle));

  std::string location = copy.destination + "/" + copy.path;
  const auto make_unknown_error = [&] {
    return make_error(ErrorCode::Conflict, "cannot tell whether the tenant has had {}; copy it again with --again",
                      location);
  };
  if (copy.destination != destination_->get_location()) return make_unknown_error();
  ASSIGN_OR_RETURN(const CopyOutcome outcome, destination_->publish_copy(copy.path, copy.handle));
  if (outcome != CopyOutcome::Published) {
    ASSIGN_OR_RETURN(const bool is_visible, destination_->has_content(copy.path, *record.release));
    if (!is_visible && outcome == CopyOutcome::Absent) return make_unknown_error();
    if (!is_visible) {
      RETURN_IF_ERROR(records_.replace_record(context_.get_key(file_id, "staging"), *text));
      RETURN_IF_ERROR(records_.remove_record(key));
      RETURN_IF_ERROR(context_.commit_records());
      RETURN_IF_ERROR(discard_copies(file_id, "staging"));
      return make_error(ErrorCode::AlreadyExists, "another writer has interfered with {}", location);
    }
    RETURN_IF_ERROR(destination_->discard_copy(copy.path, copy.handle));
  }
  RETURN_IF_ERROR(records_.replace_record(context_.get_key(file_id, "published"), location));
  return location;
}

Result<std::string> TenantDelivery::stage_copy(const LedgerRecord& record, const std::string& path) {
  const std::string& file_id = record.key.file.file_id;
  ASSIGN_OR_RETURN(const auto content, context_.store.open_release(record));
  ASSIGN_OR_RETURN(std::vector<CopyRecord> copies, read_copies(file_id, "staging"));
  if (copies.empty() || copies.back().path != path || !destination_->can_resume()) {
    ASSIGN_OR_RETURN(const std::string handle, destination_->start_copy(path));
    copies.push_back({destination_->get_location(), path, handle});
    std::string text;
    for (const CopyRecord& copy : copies) text += encode_copy_record(copy);
    const Result<> result =
        records_.replace_record(context_.get_key(file_id, "staging"), text).and_then(context_.check_store);
    if (!result) std::ignore = destination_->discard_copy(path, handle);
    RETURN_IF_ERROR(result);
  }
  Result<std::string> handle = destination_->stage_copy(path, copies.back().handle, *content, *record.release);
  if (handle) return encode_copy_record({destination_->get_location(), path, *handle});
  const ErrorCode code = handle.error().code;
  const bool is_resumable =
      destination_->can_resume() && (code == ErrorCode::Unavailable || code == ErrorCode::Unauthenticated);
  // Another process may have selected one of the copies.
  if (!is_resumable && records_.has_entry(context_.get_key(file_id, "copy")) == false)
    std::ignore = discard_copies(file_id, "staging");
  return handle;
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
                                        const std::string& kept_handle) {
  ASSIGN_OR_RETURN(const auto copies, read_copies(file_id, kind));
  for (const CopyRecord& copy : copies) {
    if (kept_handle.substr(0, kept_handle.find('\n')) != copy.handle.substr(0, copy.handle.find('\n')))
      RETURN_IF_ERROR(destination_->discard_copy(copy.path, copy.handle));
  }
  return records_.remove_record(context_.get_key(file_id, kind));
}

TenantDelivery::PathReservation TenantDelivery::reserve_path(const std::string& path) {
  const std::lock_guard lock(mutex_);
  std::erase_if(reservations_, [](const auto& reservation) { return reservation.expired(); });
  for (const auto& reservation : reservations_) {
    const PathReservation other = reservation.lock();
    if (other && ((*other + "/").starts_with(path + "/") || path.starts_with(*other + "/"))) return nullptr;
  }
  auto reservation = std::make_shared<const std::string>(path);
  reservations_.push_back(reservation);
  return reservation;
}

Result<TenantDelivery::PathReservation> TenantDelivery::select_path(const LedgerRecord& record) {
  const std::string& file_id = record.key.file.file_id;
  std::string path = record.release->name;
  if (const auto product = find_product(*record.release)) path.insert(0, product->id + "/");
  // The last candidate is short, needs no directory, and belongs to no other release.
  const std::string last_path = fmt::format("{}.{}", file_id, to_hex(record.key.manifest_hash));
  for (const std::string& candidate : {path, fmt::format("by-id/{}/{}", file_id, path), last_path}) {
    PathReservation reservation = reserve_path(candidate);
    ASSIGN_OR_RETURN(const bool is_occupied, reservation ? destination_->has_path(candidate) : true);
    if (!is_occupied) return reservation;
  }
  return make_error(ErrorCode::Conflict, "{0}/{1} and {0}/{2} both exist", destination_->get_location(), path,
                    last_path);
}

Result<> TenantDelivery::prepare_repetition(const std::string& file_id) {
  const std::string key = context_.get_key(file_id, "repetitions");
  ASSIGN_OR_RETURN(const auto repetitions, records_.read_record(key));
  RETURN_IF_ERROR(records_.replace_record(key, repetitions.value_or("") + "/again"));
  RETURN_IF_ERROR(discard_copies(file_id, "copy"));
  const std::string keys[] = {context_.get_key(file_id, "published"), context_.get_key(file_id, "finished")};
  return records_.remove_records(keys);
}

Result<> TenantDelivery::remove_step_records(std::span<const std::string> file_ids) {
  std::vector<std::string> keys;
  for (const std::string& file_id : file_ids) {
    for (const char* kind : {"copy", "published"}) keys.push_back(context_.get_key(file_id, kind));
  }
  return destination_ != nullptr ? records_.remove_records(keys) : Result<>();
}

Result<> TenantDelivery::expire_records(const LedgerRecord& record) {
  RETURN_IF_ERROR(discard_copies(record.key.file.file_id, "staging"));
  std::vector<std::string> keys;
  for (const char* kind : {"copy", "published", "repetitions", "finished"})
    keys.push_back(context_.get_key(record.key.file.file_id, kind));
  const auto content = context_.store.open_release(record);
  if (content || content.error().code == ErrorCode::Corrupt) {
    keys.resize(2);
  } else if (content.error().code != ErrorCode::NotFound) {
    return tl::make_unexpected(content.error());
  }
  return records_.remove_records(keys);
}

}  // namespace crossflow
