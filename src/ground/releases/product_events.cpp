#include "ground/releases/product_events.hpp"

#include <nlohmann/json.hpp>

#include "base/core/json_text.hpp"
#include "base/naming/product_metadata.hpp"

namespace crossflow {
namespace {

/// Has a permanent, empty record for each complete product whose other records have expired.
std::string get_expired_product_directory(const std::string& tenant) { return "delivery-products/" + tenant; }

}  // namespace

Result<> ProductEvents::read_members(const Product& product, std::size_t min_file_count) {
  const std::string& product_id = product.id;
  members_ = {};
  ASSIGN_OR_RETURN(const bool is_complete, context_.records.has_entry(context_.get_key(product_id, "completed")));
  if (is_complete) return {};
  Members members{product};
  ASSIGN_OR_RETURN(members.file_ids, context_.records.list_entries(context_.get_key(product_id, "members")));
  if (members.file_ids.size() < min_file_count) return {};
  std::map<std::string, std::string> replaced_ids;
  std::map<std::string, std::string> names;
  for (const std::string& file_id : members.file_ids) {
    ASSIGN_OR_RETURN(const auto record, context_.store.read_record({context_.tenant, file_id}));
    if (!record) RETURN_IF_ERROR(context_.check_file_store(file_id));
    if (!record || !record->release) continue;  // The tenant has had it, although a restored store lacks it.
    const ReleaseInfo& release = *record->release;
    members.product =
        std::max(members.product, Product{product_id, find_product(release).value_or(Product()).file_count});
    members.last_release_time = std::max(members.last_release_time, release.release_time);
    names[file_id] = release.name;
    if (release.metadata.contains(kReplacedIdKey)) replaced_ids[file_id] = release.metadata.at(kReplacedIdKey);
  }
  RETURN_IF_ERROR(context_.check_store());
  members.distinct_count = count_distinct_files(members.file_ids, replaced_ids, names);
  members.has_only_replacements = replaced_ids.size() == members.file_ids.size();
  members_ = std::move(members);
  return {};
}

Result<bool> ProductEvents::has_member_outside(const std::string& directory) {
  for (const std::string& file_id : members_.file_ids) {
    const std::string key = context_.get_key(members_.product.id, "members/" + file_id);
    ASSIGN_OR_RETURN(const auto text, context_.records.read_record(key));
    if (!text) return make_error(ErrorCode::Unavailable, "the record {} has disappeared since it was listed", key);
    // An earlier version recorded no location.
    if (*text != "\n" && !text->starts_with(directory + "/")) return true;
  }
  return false;
}

Result<bool> ProductEvents::announce_members(const std::string& state) {
  const std::string& id = members_.product.id;
  nlohmann::json data{{"tenant", context_.tenant},
                      {"product", id},
                      {"file_ids", members_.file_ids},
                      {"file_count", members_.product.file_count}};
  if (context_.destination != nullptr && context_.send_event) {
    const std::string location = context_.destination->get_location() + "/" + id;
    ASSIGN_OR_RETURN(const bool lacks_members, has_member_outside(location));
    RETURN_IF_ERROR(context_.check_store());
    if (!lacks_members) data["location"] = location;
  }
  if (context_.send_event) {
    RETURN_IF_ERROR(context_.send_event("product." + state, context_.tenant + "/" + id, members_.last_release_time,
                                        dump_json(data)));
  }
  RETURN_IF_ERROR(context_.records.replace_record(context_.get_key(id, state), "\n"));
  return true;
}

Result<bool> ProductEvents::complete_product(const Product& product) {
  RETURN_IF_ERROR(read_members(product, product.file_count));
  if (members_.file_ids.empty() || members_.distinct_count < members_.product.file_count) return false;
  return announce_members("completed");
}

Result<bool> ProductEvents::report_incomplete_product(const Product& product, WallTime time) {
  if (members_.product.id == product.id && members_.last_release_time > time) return false;
  ASSIGN_OR_RETURN(const bool is_reported, context_.records.has_entry(context_.get_key(product.id, "incomplete")));
  if (is_reported) return false;
  RETURN_IF_ERROR(read_members(product, /*min_file_count=*/1));
  if (members_.distinct_count >= members_.product.file_count || members_.last_release_time > time) return false;
  const std::string expired_key = get_expired_product_directory(context_.tenant) + "/" + product.id;
  ASSIGN_OR_RETURN(const bool was_complete,
                   members_.has_only_replacements ? context_.records.has_entry(expired_key) : false);
  return was_complete ? false : announce_members("incomplete");
}

Result<> ProductEvents::expire_records(const Product& product,
                                       const std::function<Result<bool>(const std::string& file_id)>& awaits_retry) {
  const std::string key = context_.get_key(product.id, "completed");
  ASSIGN_OR_RETURN(const bool is_complete, context_.records.has_entry(key));
  if (!is_complete) return {};
  ASSIGN_OR_RETURN(auto file_ids, context_.records.list_entries(context_.get_key(product.id, "members")));
  std::ranges::partition(file_ids, [&](const std::string& file_id) { return file_id == retried_file_id_; });
  for (const std::string& file_id : file_ids) {
    ASSIGN_OR_RETURN(const bool is_retried, awaits_retry(file_id));
    if (!is_retried) continue;
    retried_file_id_ = file_id;
    return {};
  }
  RETURN_IF_ERROR(context_.enqueue_files(get_expired_product_directory(context_.tenant), {&product.id, 1}));
  RETURN_IF_ERROR(context_.records.remove_directory(context_.get_key(product.id, "members")));
  RETURN_IF_ERROR(context_.records.remove_record(context_.get_key(product.id, "incomplete")));
  RETURN_IF_ERROR(context_.commit_records());
  return context_.records.remove_record(key);
}

}  // namespace crossflow
