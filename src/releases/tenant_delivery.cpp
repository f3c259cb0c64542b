#include "releases/tenant_delivery.hpp"

#include <nlohmann/json.hpp>
#include <tuple>

#include "base/field_parser.hpp"
#include "base/json_text.hpp"
#include "releases/release_selection.hpp"
#include "storage/naming/product_metadata.hpp"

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

std::optional<Product> find_product(const ReleaseInfo& release) {
  if (!release.metadata.contains(kProductIdKey) || !release.metadata.contains(kProductFileCountKey))
    return std::nullopt;
  Product product{release.metadata.at(kProductIdKey)};
  std::string_view count = release.metadata.at(kProductFileCountKey);
  return validate_file_id(product.id) && take_number(count, ' ', product.file_count) ? std::optional(product)
                                                                                     : std::nullopt;
}

std::string TenantDelivery::get_key(const std::string& id, std::string_view kind) const {
  return fmt::format("deliveries/{}/{}.{}", tenant_, id, kind);
}

Result<std::optional<std::string>> TenantDelivery::deliver_release(const LedgerRecord& record) {
  const std::string& file_id = record.key.file.file_id;
  ASSIGN_OR_RETURN(const bool is_finished, records_.has_entry(get_key(file_id, "finished")));
  if (is_finished) return std::nullopt;
  ASSIGN_OR_RETURN(std::string location, destination_ != nullptr ? copy_release(record) : store_.get_location(record));
  if (webhook_ != nullptr) {
    RETURN_IF_ERROR(webhook_->send_event("file.delivered", tenant_ + "/" + file_id, record.release->release_time,
                                         encode_located_record(record, location)));
  }
  if (const auto product = find_product(*record.release)) {
    RETURN_IF_ERROR(records_.replace_record(get_key(product->id, "members/" + file_id), "\n"));
  }
  RETURN_IF_ERROR(records_.replace_record(get_key(file_id, "finished"), location));
  return location;
}

Result<std::string> TenantDelivery::copy_release(const LedgerRecord& record) {
  const std::string& file_id = record.key.file.file_id;
  ASSIGN_OR_RETURN(auto published_location, records_.read_record(get_key(file_id, "published")));
  if (published_location) return std::move(*published_location);
  ASSIGN_OR_RETURN(const CopyRecord copy, elect_copy(record));
  std::string location = copy.destination + "/" + copy.path;
  const auto make_unknown_error = [&] {
    return make_error(ErrorCode::Conflict, "cannot tell whether the tenant has had {}; copy it again with --again",
                      location);
  };
  if (copy.destination != destination_->get_location()) return make_unknown_error();
  if (const Result<> result = destination_->publish_copy(copy.path, copy.handle); !result) {
    if (result.error().code == ErrorCode::AlreadyExists) {  // The retry selects another path.
      RETURN_IF_ERROR(records_.remove_record(get_key(file_id, "copy")));
      std::ignore = destination_->discard_copy(copy.path, copy.handle);
    }
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, result));
    ASSIGN_OR_RETURN(const bool is_visible, destination_->has_content(copy.path, *record.release));
    if (!is_visible) return make_unknown_error();
  }
  RETURN_IF_ERROR(records_.replace_record(get_key(file_id, "published"), location));
  return location;
}

Result<CopyRecord> TenantDelivery::elect_copy(const LedgerRecord& record) {
  const std::string key = get_key(record.key.file.file_id, "copy");
  ASSIGN_OR_RETURN(auto text, records_.read_record(key));
  if (!text) {
    CopyRecord copy{.destination = destination_->get_location()};
    ASSIGN_OR_RETURN(copy.path, select_path(record));
    ASSIGN_OR_RETURN(const auto content, store_.open_release(record));
    ASSIGN_OR_RETURN(copy.handle, destination_->stage_copy(copy.path, *content, *record.release));
    ASSIGN_OR_RETURN(text, records_.elect_record(key, encode_copy_record(copy)));
    if (text != encode_copy_record(copy)) std::ignore = destination_->discard_copy(copy.path, copy.handle);
  }
  RETURN_IF_ERROR(records_.sync_records(get_parent_path(key)));  // Its creator may have crashed first.
  return parse_copy_record(*text);
}

Result<std::string> TenantDelivery::select_path(const LedgerRecord& record) {
  std::string path = record.release->name;
  if (const auto product = find_product(*record.release)) path.insert(0, product->id + "/");
  for (const std::string& candidate : {path, fmt::format("by-id/{}/{}", record.key.file.file_id, path)}) {
    ASSIGN_OR_RETURN(const bool is_occupied, destination_->has_path(candidate));
    if (!is_occupied) return candidate;
  }
  return make_error(ErrorCode::Conflict, "{0}/{1} and {0}/by-id/{2}/{1} both exist", destination_->get_location(), path,
                    record.key.file.file_id);
}

Result<bool> TenantDelivery::complete_product(const Product& product) {
  ASSIGN_OR_RETURN(const bool is_announced, records_.has_entry(get_key(product.id, "completed")));
  if (is_announced) return false;
  ASSIGN_OR_RETURN(const auto file_ids, records_.list_entries(get_key(product.id, "members")));
  if (file_ids.size() < product.file_count) return false;
  Json data{{"tenant", tenant_}, {"product", product.id}, {"file_ids", file_ids}};
  if (destination_ != nullptr) data["location"] = destination_->get_location() + "/" + product.id;
  if (webhook_ != nullptr)
    RETURN_IF_ERROR(
        webhook_->send_event("product.completed", tenant_ + "/" + product.id, WallTime::clock::now(), dump_json(data)));
  RETURN_IF_ERROR(records_.replace_record(get_key(product.id, "completed"), "\n"));
  return true;
}

Result<> TenantDelivery::forget_delivery(const std::string& file_id) {
  const std::string keys[] = {get_key(file_id, "copy"), get_key(file_id, "published"), get_key(file_id, "finished")};
  return records_.remove_records(keys);
}

}  // namespace crossflow
