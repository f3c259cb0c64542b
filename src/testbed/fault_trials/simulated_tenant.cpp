#include "testbed/fault_trials/simulated_tenant.hpp"

#include <ranges>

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
  return inject_fault_().map(
      [&] { return *history_.handles.insert(fmt::format("{}{:08}", tag, ++handle_count_)).first; });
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
  RETURN_IF_ERROR(verify_content(content, release, [&](std::uint64_t /*offset*/, ByteView chunk) -> Result<> {
    if (is_bucket_ && ended_handles_.contains(handle)) return make_error(ErrorCode::NotFound, "the upload has ended");
    staged_contents_[handle] = as_string_view(chunk);  // Each file has one chunk.
    return inject_fault_();
  }));
  return handle;
}

Result<CopyOutcome> SimulatedTenant::publish_copy(const std::string& path, const std::string& handle) {
  RETURN_IF_ERROR(inject_fault_());
  if (!staged_contents_.contains(handle)) return CopyOutcome::Absent;
  if (is_occupied(path)) return CopyOutcome::Refused;
  const std::string file_id = visible_contents_[path] = staged_contents_.extract(handle).mapped();
  copied_ids_.insert(file_id);
  ended_handles_.insert(handle);
  ++history_.change_counts[file_id];
  result_.log += fmt::format("the tenant gets {} at {}\n", file_id, path);
  if (std::ranges::count(std::views::values(visible_contents_), file_id) > 1)
    result_.violations.push_back({Promise::IntactSingleRelease, file_id + " is at two paths of its tenant"});
  if (!history_.copied_ids.insert(file_id).second)
    result_.violations.push_back({Promise::IntactSingleRelease, file_id + " is copied to its tenant twice"});
  return inject_fault_().map([] { return CopyOutcome::Published; });
}

Result<> SimulatedTenant::discard_copy(const std::string& /*path*/, const std::string& handle) {
  RETURN_IF_ERROR(inject_fault_());
  ended_handles_.insert(handle);
  if (const auto copy = staged_contents_.extract(handle)) ++history_.change_counts[copy.mapped()];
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
  const bool has_same_time = event_times_.try_emplace(name, time).first->second == time;
  const bool has_same_data = history_.event_data.try_emplace(name, data).first->second == data;
  if (!(has_same_time && has_same_data) && type != "product.incomplete")
    result_.violations.push_back({Promise::IntactSingleRelease, fmt::format("the event {} has changed", name)});
  if (std::erase_if(visible_contents_, [&](const auto& entry) { return entry.second == id; }) > 0)
    ++history_.change_counts[id];
  return inject_fault_();
}

void SimulatedTenant::record_catalog_restore() {
  for (const auto& [file_id, count] : history_.change_counts) {
    if (count != backup_history_.change_counts[file_id]) lost_change_ids_.insert(file_id);
  }
  history_ = backup_history_;
}

void SimulatedTenant::expect_repetition(const std::string& file_id) {
  history_.copied_ids.erase(file_id);
  history_.event_data.erase("file.delivered of " + file_id);
}

void SimulatedTenant::finish_checks() {
  for (const auto& [file_id, product_id] : products_) {
    if (!has_event(file_id)) result_.violations.push_back({Promise::Drain, file_id + " has not reached its tenant"});
    if (!product_id.empty() && !abandoned_products_.contains(product_id) &&
        !event_times_.contains("product.completed of " + product_id))
      result_.violations.push_back({Promise::Drain, product_id + " has no completion event"});
  }
  for (const auto& [handle, file_id] : staged_contents_) {
    if (is_bucket_ && !history_.handles.contains(handle)) continue;
    result_.violations.push_back(
        {Promise::Drain, "a staged copy of " + file_id + " stays in the tenant's destination"});
  }
}

}  // namespace crossflow
