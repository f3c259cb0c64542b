#include "releases/product_events.hpp"

#include <nlohmann/json.hpp>

#include "base/field_parser.hpp"
#include "base/json_text.hpp"
#include "releases/release_selection.hpp"
#include "storage/naming/product_metadata.hpp"

namespace crossflow {

std::optional<Product> find_product(const ReleaseInfo& release) {
  if (!release.metadata.contains(kProductIdKey) || !release.metadata.contains(kProductFileCountKey))
    return std::nullopt;
  Product product{release.metadata.at(kProductIdKey)};
  std::string_view count = release.metadata.at(kProductFileCountKey);
  return validate_file_id(product.id) && take_number(count, ' ', product.file_count) ? std::optional(product)
                                                                                     : std::nullopt;
}

Result<> ProductEvents::read_members(const std::string& product_id, std::size_t min_file_count) {
  members_ = {};
  ASSIGN_OR_RETURN(const bool is_complete, context_.records.has_entry(context_.get_key(product_id, "completed")));
  if (is_complete) return {};
  Members members{{product_id}};
  ASSIGN_OR_RETURN(members.file_ids, context_.records.list_entries(context_.get_key(product_id, "members")));
  if (members.file_ids.size() < min_file_count) return {};
  for (const std::string& file_id : members.file_ids) {
    ASSIGN_OR_RETURN(const LedgerRecord record, read_published_record(context_.store, {context_.tenant, file_id}));
    members.product = std::max(members.product, find_product(*record.release).value_or(Product()));
    members.last_release_time = std::max(members.last_release_time, record.release->release_time);
  }
  members_ = std::move(members);
  return {};
}

Result<bool> ProductEvents::announce_members(const std::string& state) {
  const std::string& id = members_.product.id;
  nlohmann::json data{{"tenant", context_.tenant},
                      {"product", id},
                      {"file_ids", members_.file_ids},
                      {"file_count", members_.product.file_count}};
  if (context_.destination != nullptr) data["location"] = context_.destination->get_location() + "/" + id;
  if (context_.send_event) {
    RETURN_IF_ERROR(context_.send_event("product." + state, context_.tenant + "/" + id, members_.last_release_time,
                                        dump_json(data)));
  }
  RETURN_IF_ERROR(context_.records.replace_record(context_.get_key(id, state), "\n"));
  return true;
}

Result<bool> ProductEvents::complete_product(const Product& product) {
  RETURN_IF_ERROR(read_members(product.id, product.file_count));
  if (members_.file_ids.empty() || members_.file_ids.size() < members_.product.file_count) return false;
  return announce_members("completed");
}

Result<bool> ProductEvents::report_incomplete_product(const Product& product, WallTime time) {
  if (members_.product.id == product.id && members_.last_release_time > time) return false;
  ASSIGN_OR_RETURN(const bool is_reported, context_.records.has_entry(context_.get_key(product.id, "incomplete")));
  if (is_reported) return false;
  RETURN_IF_ERROR(read_members(product.id, /*min_file_count=*/1));
  if (members_.file_ids.size() >= members_.product.file_count || members_.last_release_time > time) return false;
  return announce_members("incomplete");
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
  RETURN_IF_ERROR(context_.records.remove_directory(context_.get_key(product.id, "members")));
  RETURN_IF_ERROR(context_.records.remove_record(context_.get_key(product.id, "incomplete")));
  RETURN_IF_ERROR(context_.commit_records());
  return context_.records.remove_record(key);
}

}  // namespace crossflow
