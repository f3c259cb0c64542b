// The spool's admission control: capacity, quotas and file counts.
#pragma once

#include <mutex>

#include "storage/spool/spool.hpp"

namespace crossflow {

/// Thread-safe, and never waits for I/O.
class SpoolSpace {
 public:
  SpoolSpace(std::uint64_t capacity_bytes, std::uint64_t max_file_count)
      : capacity_{.bytes = capacity_bytes, .file_count = max_file_count} {}

  /// These refuse with NoSpace and the reason.
  Result<> reserve_file(const std::string& tenant, std::uint64_t size);
  Result<> extend_file(const std::string& tenant, std::uint64_t old_size, std::uint64_t added_bytes);
  /// Counts a file that was accepted before a restart, whatever the limits are now.
  void restore_file(const std::string& tenant, std::uint64_t size);
  void release_file(const std::string& tenant, std::uint64_t size);

  void set_quotas(TenantQuotas quotas);
  [[nodiscard]] SpoolUsage get_usage() const;

 private:
  struct Amount {
    std::uint64_t bytes = 0;
    std::uint64_t file_count = 0;
  };

  Result<> reserve_amount(const std::string& tenant, std::uint64_t old_size, Amount amount);
  [[nodiscard]] Result<> check_limits(const std::string& tenant, Amount amount) const;
  void add_amount(const std::string& tenant, Amount amount);

  const Amount capacity_;
  mutable std::mutex mutex_;
  Amount total_;
  std::map<std::string, Amount> tenants_;
  TenantQuotas quotas_;
};

}  // namespace crossflow
