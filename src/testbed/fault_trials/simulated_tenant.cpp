#include "testbed/fault_trials/simulated_tenant.hpp"

#include "base/core/field_parser.hpp"
#include "base/crypto/sha256.hpp"

namespace crossflow {

bool SimulatedTenant::is_occupied(const std::string& path) const {
  return std::ranges::any_of(visible_contents_, [&](const auto& entry) {
    return (entry.first + "/").starts_with(path + "/") || path.starts_with(entry.first + "/");
  });
}

Result<bool> SimulatedTenant::has_path(const std::string& path) {
  return inject_fault_().map([&] { return is_occupied(path); });
}

Result<bool> SimulatedTenant::has_content(const std::string& path, const ReleaseInfo& release) {
  RETURN_IF_ERROR(inject_fault_());
  return visible_contents_.contains(path) && compute_sha256(as_byte_view(visible_contents_[path])) == release.sha256;
}

Result<std::string> SimulatedTenant::start_copy(const std::string& /*path*/, const std::string& tag) {
  return inject_fault_().map([&] { return fmt::format("{}{:08}", tag, ++handle_count_); });
}

std::vector<std::string> SimulatedTenant::list_copies(const std::string& tag) {
  std::vector<std::string> handles;
  for (const auto& [handle, content] : staged_contents_) {
    if (!is_bucket_ && handle.starts_with(tag)) handles.push_back(handle);
  }
  return handles;
}

Result<std::string> SimulatedTenant::stage_copy(const std::string& /*path*/, const std::string& handle, File& content,
                                                const ReleaseInfo& release) {
  RETURN_IF_ERROR(verify_content(content, release, [&](std::uint64_t /*offset*/, ByteView chunk) {
    staged_contents_[handle] = as_string_view(chunk);  // Each file has one chunk.
    return inject_fault_();
  }));
  return handle;
}

Result<CopyOutcome> SimulatedTenant::publish_copy(const std::string& path, const std::string& handle) {
  RETURN_IF_ERROR(inject_fault_());
  if (!staged_contents_.contains(handle)) return CopyOutcome::Absent;
  if (is_occupied(path)) return CopyOutcome::Refused;
  const std::string& file_id = visible_contents_[path] = staged_contents_.extract(handle).mapped();
  if (!copied_ids_.insert(file_id).second && !is_catalog_restored_)
    result_.violations.push_back({Promise::IntactSingleRelease, file_id + " is copied to its tenant twice"});
  return inject_fault_().map([] { return CopyOutcome::Published; });
}

Result<> SimulatedTenant::discard_copy(const std::string& /*path*/, const std::string& handle) {
  RETURN_IF_ERROR(inject_fault_());
  staged_contents_.erase(handle);
  return inject_fault_();
}

Result<> SimulatedTenant::receive_event(std::string_view type, std::string_view subject, WallTime time,
                                        std::string_view data) {
  RETURN_IF_ERROR(inject_fault_());
  take_field(subject, '/');
  const std::string id(take_field(subject, '/'));
  const std::string name = fmt::format("{} of {}", type, id);
  const auto lacks_event = [&](const auto& entry) { return entry.second == id && !has_event(entry.first); };
  if (type == "file.delivered" ? !copied_ids_.contains(id)
                               : type == "product.completed" && std::ranges::any_of(products_, lacks_event))
    result_.violations.push_back({Promise::VerifiedDelivery, fmt::format("the event {} is premature", name)});
  const std::string payload = fmt::format("{} {}", time.time_since_epoch().count(), data);
  if (events_.try_emplace(name, payload).first->second != payload && type != "product.incomplete" &&
      !is_catalog_restored_)
    result_.violations.push_back({Promise::IntactSingleRelease, fmt::format("the event {} has changed", name)});
  std::erase_if(visible_contents_, [&](const auto& entry) { return entry.second == id; });
  return inject_fault_();
}

void SimulatedTenant::finish_checks() {
  for (const auto& [file_id, product_id] : products_) {
    if (!has_event(file_id)) result_.violations.push_back({Promise::Drain, file_id + " has not reached its tenant"});
    if (!product_id.empty() && !is_catalog_restored_ && !events_.contains("product.completed of " + product_id))
      result_.violations.push_back({Promise::Drain, product_id + " has no completion event"});
  }
  if (is_catalog_restored_) return;
  for (const auto& [handle, file_id] : staged_contents_)
    result_.violations.push_back(
        {Promise::Drain, "a staged copy of " + file_id + " stays in the tenant's destination"});
}

}  // namespace crossflow
