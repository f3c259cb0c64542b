#include "satellite/spool/spool_space.hpp"

#include "base/core/arithmetic.hpp"
#include "satellite/spool/volume_space.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kHeadroomDivisor = 10;

/// A dynamic threshold, as in the shared buffer of a switch: a lone tenant gets most of the spool, and however many
/// tenants are at their limit, some space remains for another.
std::uint64_t get_default_limit(std::uint64_t capacity, std::uint64_t usage_of_others) {
  const std::uint64_t remainder = subtract_saturating(capacity, usage_of_others);
  return remainder - remainder / kHeadroomDivisor;
}

std::uint64_t get_bytes(const TenantQuotas& tenant_bytes, const std::string& tenant) {
  const auto entry = tenant_bytes.find(tenant);
  return entry == tenant_bytes.end() ? 0 : entry->second;
}

void subtract_bytes(TenantQuotas& tenant_bytes, const std::string& tenant, std::uint64_t byte_count) {
  const auto entry = tenant_bytes.find(tenant);
  if (entry != tenant_bytes.end() && (entry->second = subtract_saturating(entry->second, byte_count)) == 0)
    tenant_bytes.erase(entry);
}

/// An empty spool would refuse such a file too, so its refusal says nothing about the free space.
bool exceeds_quota(const TenantQuotas& quotas, const std::string& tenant, std::uint64_t size) {
  return quotas.contains(tenant) && std::max<std::uint64_t>(size, 1) > quotas.at(tenant);
}

}  // namespace

Result<std::uint64_t> SpoolSpace::reserve_amount(const std::string& tenant, Amount amount, std::uint64_t old_size,
                                                 std::uint64_t replaced_bytes, std::uint64_t evictable_bytes) {
  if (amount.bytes > capacity_.bytes - old_size) {
    return make_error(ErrorCode::InvalidArgument, "a file of {} bytes exceeds the spool's capacity of {} bytes",
                      old_size + amount.bytes, capacity_.bytes);
  }
  const std::lock_guard lock(mutex_);
  if (const std::uint64_t max_bytes = std::max(get_default_limit(capacity_.bytes, 0), get_bytes(reserves_, tenant));
      !quotas_.contains(tenant) && old_size + amount.bytes > std::max(max_bytes, replaced_bytes)) {
    return make_error(ErrorCode::InvalidArgument,
                      "a file of {} bytes exceeds the {} bytes of the spool's capacity that tenant \"{}\" may use "
                      "without spool_quota_bytes",
                      old_size + amount.bytes, max_bytes, tenant);
  }
  const std::uint64_t unclaimed_bytes = subtract_saturating(evictable_bytes, get_bytes(overdrafts_, tenant));
  if (const Result<> result = check_limits(tenant, amount, replaced_bytes + unclaimed_bytes); !result) {
    if (!exceeds_quota(quotas_, tenant, old_size + amount.bytes))
      refusals_[tenant] = {old_size + amount.bytes, 1, amount.memory_bytes};
    return tl::make_unexpected(result.error());
  }
  add_amount(tenant, amount);
  if (unclaimed_bytes == 0) return 0;
  // Only an upload with an overdraft evicts, so an empty file of a tenant above its limit overdraws one byte.
  const std::uint64_t overdraft_bytes =
      std::min(std::max(amount.bytes, amount.file_count),
               subtract_saturating(get_charged_bytes(tenant), get_max_bytes(tenant, capacity_.bytes)));
  if (overdraft_bytes == 0) return 0;
  overdrafts_[tenant] += overdraft_bytes;
  granted_overdrafts_[tenant] += overdraft_bytes;
  return overdraft_bytes;
}

Result<std::shared_ptr<void>> SpoolSpace::reserve_memory(const std::string& tenant, std::uint64_t byte_count) {
  const Amount amount{.memory_bytes = byte_count};
  std::unique_lock lock(mutex_);
  if (memory_reservation_count_ > 0) RETURN_IF_ERROR(check_limits(tenant, amount));
  add_amount(tenant, amount);
  ++memory_reservation_count_;
  lock.unlock();
  return std::shared_ptr<void>(this, [this, tenant, amount](void* /*pointer*/) {
    release_amount(tenant, amount);
    const std::lock_guard release_lock(mutex_);
    --memory_reservation_count_;
  });
}

std::uint64_t SpoolSpace::get_charged_bytes(const std::string& tenant) const {
  const auto entry = tenants_.find(tenant);
  return entry == tenants_.end() ? 0 : entry->second.bytes - get_bytes(overdrafts_, tenant);
}

std::uint64_t SpoolSpace::count_other_bytes(const std::string& tenant) const {
  std::uint64_t byte_count = total_.bytes - get_charged_bytes(tenant);
  for (const auto& [name, overdraft_bytes] : overdrafts_) byte_count -= overdraft_bytes;
  return byte_count;
}

std::uint64_t SpoolSpace::count_reserved_bytes(const std::string& tenant) const {
  std::uint64_t byte_count = 0;
  for (const auto& [name, reserve_bytes] : reserves_) {
    if (name != tenant) byte_count += subtract_saturating(reserve_bytes, get_charged_bytes(name));
  }
  return byte_count;
}

std::uint64_t SpoolSpace::get_max_bytes(const std::string& tenant, std::uint64_t capacity_bytes) const {
  const std::uint64_t available_bytes = subtract_saturating(capacity_bytes, count_other_bytes(tenant));
  const std::uint64_t reserved_bytes = count_reserved_bytes(tenant);
  const auto quota = quotas_.find(tenant);
  const std::uint64_t max_bytes = quota == quotas_.end()
                                      ? get_default_limit(available_bytes, reserved_bytes)
                                      : std::min(quota->second, subtract_saturating(available_bytes, reserved_bytes));
  // Reserves that together exceed the capacity go to whoever uses them first.
  return std::max(max_bytes, std::min(get_bytes(reserves_, tenant), available_bytes));
}

std::uint64_t SpoolSpace::count_missing_bytes(const std::string& tenant, std::uint64_t overdraft_bytes) const {
  const std::lock_guard lock(mutex_);
  return subtract_saturating(get_charged_bytes(tenant) + get_bytes(overdrafts_, tenant) + overdraft_bytes,
                             get_max_bytes(tenant, capacity_.bytes) + get_bytes(granted_overdrafts_, tenant));
}

void SpoolSpace::end_overdraft(const std::string& tenant, std::uint64_t overdraft_bytes) {
  const std::lock_guard lock(mutex_);
  subtract_bytes(granted_overdrafts_, tenant, overdraft_bytes);
  subtract_bytes(overdrafts_, tenant,
                 subtract_saturating(get_bytes(overdrafts_, tenant), get_bytes(granted_overdrafts_, tenant)));
}

void SpoolSpace::change_priority_overdraft(const std::string& tenant, std::uint8_t priority, std::int64_t byte_count) {
  if (byte_count == 0) return;
  const std::lock_guard lock(mutex_);
  if ((priority_overdrafts_[{tenant, priority}] += byte_count) == 0) priority_overdrafts_.erase({tenant, priority});
}

std::uint64_t SpoolSpace::count_lower_overdrafts(const std::string& tenant, std::uint8_t priority) const {
  const std::lock_guard lock(mutex_);
  std::uint64_t byte_count = 0;
  for (const auto& [key, overdraft_bytes] : priority_overdrafts_) {
    if (key.first == tenant && key.second < priority) byte_count += overdraft_bytes;
  }
  return byte_count;
}

void SpoolSpace::erase_resolved_refusals() {
  std::erase_if(refusals_, [this](const auto& entry) {
    const auto& [tenant, amount] = entry;
    return exceeds_quota(quotas_, tenant, amount.bytes) || check_limits(tenant, amount).has_value();
  });
}

Result<> SpoolSpace::check_limits(const std::string& tenant, Amount amount, std::uint64_t replaced_bytes) const {
  const bool needs_space = amount.bytes > 0 || amount.file_count > 0;
  const std::uint64_t required_bytes = subtract_saturating(get_charged_bytes(tenant), replaced_bytes) + amount.bytes;
  if (needs_space && count_other_bytes(tenant) + required_bytes > capacity_.bytes) {
    return make_error(ErrorCode::NoSpace, "the spool is full: {} of {} bytes are in use, and the file needs {}",
                      total_.bytes, capacity_.bytes, amount.bytes);
  }
  const auto entry = tenants_.find(tenant);
  const Amount usage = entry == tenants_.end() ? Amount{} : entry->second;
  const std::uint64_t file_count = usage.file_count + amount.file_count;
  const std::uint64_t max_file_count = get_default_limit(capacity_.file_count, total_.file_count - usage.file_count);
  if (amount.file_count > 0 && file_count > max_file_count) {
    return make_error(ErrorCode::NoSpace, R"(tenant "{}" has reached its limit of {} files in the spool)", tenant,
                      max_file_count);
  }
  const std::uint64_t max_memory_bytes =
      get_default_limit(capacity_.memory_bytes, total_.memory_bytes - usage.memory_bytes);
  if (amount.memory_bytes > 0 && usage.memory_bytes + amount.memory_bytes > max_memory_bytes) {
    return make_error(
        ErrorCode::NoSpace,
        R"(the {} files and uploads of tenant "{}" have reached its limit of {} bytes of the node's memory)",
        usage.file_count, tenant, max_memory_bytes);
  }
  const bool has_quota = quotas_.contains(tenant);
  const std::uint64_t max_bytes = get_max_bytes(tenant, capacity_.bytes);
  const bool has_zero_quota = has_quota && quotas_.at(tenant) == 0;  // It also excludes an empty file.
  if (needs_space && (has_zero_quota || required_bytes > max_bytes)) {
    const std::uint64_t reserved_bytes = count_reserved_bytes(tenant);
    return make_error(
        ErrorCode::NoSpace,
        R"(the {}spool quota of tenant "{}" is full: {} of {} bytes are in use, and the file needs {}{})",
        has_quota ? "" : "default ", tenant, usage.bytes, max_bytes, amount.bytes,
        reserved_bytes == 0 ? "" : fmt::format("; {} bytes are reserved for other tenants", reserved_bytes));
  }
  return {};
}

void SpoolSpace::add_amount(const std::string& tenant, Amount amount) {
  for (Amount* usage : {&total_, &tenants_[tenant]}) {
    usage->bytes += amount.bytes;
    usage->file_count += amount.file_count;
    usage->memory_bytes += amount.memory_bytes;
  }
}

void SpoolSpace::restore_amount(const std::string& tenant, Amount amount) {
  const std::lock_guard lock(mutex_);
  add_amount(tenant, amount);
}

void SpoolSpace::release_amount(const std::string& tenant, Amount amount) {
  const std::lock_guard lock(mutex_);
  const auto entry = tenants_.find(tenant);
  CROSSFLOW_CHECK(entry != tenants_.end());
  for (Amount* usage : {&total_, &entry->second}) {
    CROSSFLOW_CHECK(usage->bytes >= amount.bytes && usage->file_count >= amount.file_count &&
                    usage->memory_bytes >= amount.memory_bytes);
    usage->bytes -= amount.bytes;
    usage->file_count -= amount.file_count;
    usage->memory_bytes -= amount.memory_bytes;
    CROSSFLOW_CHECK(usage->file_count > 0 || usage->bytes == 0);
  }
  subtract_bytes(overdrafts_, tenant, amount.bytes);
  if (entry->second == Amount{}) tenants_.erase(entry);
  CROSSFLOW_CHECK(tenants_.empty() == (total_ == Amount{}));
  erase_resolved_refusals();
}

std::uint64_t SpoolSpace::get_volume_headroom_bytes(const std::string& tenant) const {
  const std::lock_guard lock(mutex_);
  const std::uint64_t used_bytes = get_charged_bytes(tenant);
  if (reserves_.contains(tenant) && used_bytes <= reserves_.at(tenant)) return 0;
  return count_reserved_bytes(tenant) + (quotas_.contains(tenant) ? 0 : used_bytes / (kHeadroomDivisor - 1));
}

void SpoolSpace::add_volume_refusal(const std::string& tenant, std::uint64_t required_bytes) {
  const std::lock_guard lock(mutex_);
  volume_refusals_[tenant] = required_bytes;
}

bool SpoolSpace::set_free_volume_bytes(std::uint64_t free_bytes) {
  const std::lock_guard lock(mutex_);
  // A capacity of 0 would mean a node without a spool.
  volume_capacity_bytes_ =
      std::max<std::uint64_t>(total_.bytes + subtract_saturating(free_bytes, kVolumeMarginBytes), 1);
  // A file that an empty spool refuses too says nothing about the free space, unless none is usable.
  const bool is_empty = total_.file_count == 0 && free_bytes > kVolumeMarginBytes;
  std::erase_if(volume_refusals_, [&](const auto& entry) { return is_empty || entry.second <= free_bytes; });
  return volume_capacity_bytes_ < capacity_.bytes || !volume_refusals_.empty();
}

void SpoolSpace::set_quotas(TenantQuotas quotas, TenantQuotas reserves) {
  const std::lock_guard lock(mutex_);
  quotas_ = std::move(quotas);
  reserves_ = std::move(reserves);
  for (auto& [tenant, reserve_bytes] : reserves_)
    reserve_bytes = std::min(reserve_bytes, quotas_.contains(tenant) ? quotas_.at(tenant) : capacity_.bytes);
  erase_resolved_refusals();
}

SpoolUsage SpoolSpace::get_usage() const {
  const std::lock_guard lock(mutex_);
  SpoolUsage usage{.capacity_bytes = std::min(capacity_.bytes, volume_capacity_bytes_),
                   .used_bytes = total_.bytes,
                   .file_count = total_.file_count};
  const auto add_limit = [&](const std::string& tenant) {
    usage.tenant_limits.emplace(tenant, TenantLimit{get_max_bytes(tenant, usage.capacity_bytes),
                                                    refusals_.contains(tenant) || volume_refusals_.contains(tenant)});
  };
  for (const auto& [tenant, amount] : tenants_) {
    usage.tenant_bytes.emplace(tenant, amount.bytes);
    add_limit(tenant);
  }
  for (const auto& [tenant, amount] : refusals_) add_limit(tenant);
  for (const auto& [tenant, required_bytes] : volume_refusals_) add_limit(tenant);
  return usage;
}

}  // namespace crossflow
