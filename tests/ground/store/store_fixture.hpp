// A delivery store that several processes share, with a hook before each of their operations.
#pragma once

#include <functional>

#include "ground/store/store_backend.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"

namespace crossflow {

class MockS3Server;

class StoreFixture {
 public:
  /// Returns whether the operation may proceed; otherwise it fails. Calls for one process do not overlap.
  using OperationGate = std::function<bool()>;

  virtual ~StoreFixture() = default;

  /// Starts a ground node's process. The store must not outlive the site.
  virtual Result<std::unique_ptr<DeliveryStore>> open_store(OperationGate gate) = 0;
  virtual std::unique_ptr<StoreBackend> open_reader() = 0;
  virtual void lose_power() = 0;
  /// As a tenant: reads and durably removes the released file, if one is visible.
  virtual std::optional<Bytes> take_release(const FileKey& key, const std::string& name) = 0;
  /// Returns everything that is stored for `tenant` besides its ledger and its log.
  virtual std::vector<std::string> list_staging_entries(const std::string& tenant) = 0;
};

std::unique_ptr<StoreFixture> make_directory_fixture(std::uint64_t seed, const DiskFaults& faults = {});
/// Empties the bucket of `server`.
std::unique_ptr<StoreFixture> make_s3_fixture(MockS3Server& server);

}  // namespace crossflow
