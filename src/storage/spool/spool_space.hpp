// The spool's admission control: capacity, quotas, file counts and memory.
#pragma once

#include <mutex>

#include "storage/spool/spool.hpp"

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

  /// Refuses with NoSpace and the reason. `old_size` is what the same file has reserved before.
  Result<> reserve_amount(const std::string& tenant, Amount amount, std::uint64_t old_size = 0);
  /// Counts what is already accepted, whatever the limits are now.
  void restore_amount(const std::string& tenant, Amount amount);
  void release_amount(const std::string& tenant, Amount amount);

  void set_quotas(TenantQuotas quotas);
  [[nodiscard]] SpoolUsage get_usage() const;

 private:
  [[nodiscard]] Result<> check_limits(const std::string& tenant, Amount amount) const;
  [[nodiscard]] std::uint64_t get_quota_bytes(const std::string& tenant, std::uint64_t used_bytes) const;
  void add_amount(const std::string& tenant, Amount amount);
  void erase_resolved_refusals();

  const Amount capacity_;
  mutable std::mutex mutex_;
  Amount total_;
  std::map<std::string, Amount> tenants_;
  TenantQuotas quotas_;
  std::map<std::string, Amount> refusals_;  // Each tenant's latest refused file, until it would fit.
};

}  // namespace crossflow
