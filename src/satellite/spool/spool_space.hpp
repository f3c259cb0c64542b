// The spool's admission control: capacity, quotas, file counts and memory.
#pragma once

#include <mutex>

#include "satellite/spool/spool.hpp"

namespace crossflow {

/// Thread-safe, and never waits for I/O.
class SpoolSpace {
 public:
  struct Amount {
    std::uint64_t bytes = 0;
    std::uint64_t file_count = 0;
    std::uint64_t memory_bytes = 0;

    bool operator==(const Amount&) const = default;
  };

  explicit SpoolSpace(Amount capacity) : capacity_(capacity) {}

  /// Refuses with NoSpace and the reason. `old_size` is what the same file has reserved before. The limits
  /// ignore `replaced_bytes`, which are those of a damaged copy that the file will free. If the amount fits only once
  /// `evictable_bytes` are gone, the result is its overdraft: the bytes beyond the limit, which other files do not have
  /// to count. Each later release of the tenant repays its overdrafts first.
  Result<std::uint64_t> reserve_amount(const std::string& tenant, Amount amount, std::uint64_t old_size = 0,
                                       std::uint64_t replaced_bytes = 0, std::uint64_t evictable_bytes = 0);
  /// Returns the bytes that must be evicted for the upload that has `overdraft_bytes`, even if all others fail.
  [[nodiscard]] std::uint64_t count_missing_bytes(const std::string& tenant, std::uint64_t overdraft_bytes) const;
  /// Call it once for each overdraft, after its evictions or after the release of its upload.
  void end_overdraft(const std::string& tenant, std::uint64_t overdraft_bytes);
  /// Adds `byte_count`, which may be negative, to the overdrafts of the tenant's running uploads with `priority`.
  void change_priority_overdraft(const std::string& tenant, std::uint8_t priority, std::int64_t byte_count);
  [[nodiscard]] std::uint64_t count_lower_overdrafts(const std::string& tenant, std::uint8_t priority) const;
  /// See Spool::reserve_memory().
  Result<std::shared_ptr<void>> reserve_memory(const std::string& tenant, std::uint64_t byte_count);
  /// Counts what is already accepted, whatever the limits are now.
  void restore_amount(const std::string& tenant, Amount amount);
  void release_amount(const std::string& tenant, Amount amount);

  /// Returns the free bytes of the volume that the present usage of `tenant` must leave for other tenants.
  [[nodiscard]] std::uint64_t get_volume_headroom_bytes(const std::string& tenant) const;
  /// Reports a refusal until the volume has `required_bytes` free.
  void add_volume_refusal(const std::string& tenant, std::uint64_t required_bytes);
  /// Limits the capacity that get_usage() reports. Returns whether the volume limits it, or still refuses a file.
  bool set_free_volume_bytes(std::uint64_t free_bytes);

  void set_quotas(TenantQuotas quotas, TenantQuotas reserves);
  [[nodiscard]] SpoolUsage get_usage() const;

 private:
  [[nodiscard]] Result<> check_limits(const std::string& tenant, Amount amount, std::uint64_t replaced_bytes = 0) const;
  /// Returns the tenant's bytes without its overdrafts.
  [[nodiscard]] std::uint64_t get_charged_bytes(const std::string& tenant) const;
  [[nodiscard]] std::uint64_t count_other_bytes(const std::string& tenant) const;
  /// Returns what the other tenants have reserved and do not use.
  [[nodiscard]] std::uint64_t count_reserved_bytes(const std::string& tenant) const;
  [[nodiscard]] std::uint64_t get_max_bytes(const std::string& tenant, std::uint64_t capacity_bytes) const;
  void add_amount(const std::string& tenant, Amount amount);
  void erase_resolved_refusals();

  const Amount capacity_;
  mutable std::mutex mutex_;
  Amount total_;
  std::uint64_t memory_reservation_count_ = 0;
  std::map<std::string, Amount> tenants_;
  TenantQuotas quotas_;
  TenantQuotas reserves_;
  TenantQuotas granted_overdrafts_;  // Of the running uploads, without zeros.
  TenantQuotas overdrafts_;          // The part of those that is not repaid. None exceeds its tenant's bytes.
  std::map<std::pair<std::string, std::uint8_t>, std::int64_t> priority_overdrafts_;  // Without zeros.
  std::map<std::string, Amount> refusals_;  // Each tenant's latest refused file, until it would fit.
  std::map<std::string, std::uint64_t> volume_refusals_;
  std::uint64_t volume_capacity_bytes_ = UINT64_MAX;
};

}  // namespace crossflow
