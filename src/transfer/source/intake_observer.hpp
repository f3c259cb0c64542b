// Lets a testbed record what occupies a spool besides its own files. An observer never changes a decision.
#pragma once

#include <memory>

#include "base/core/policy.hpp"
#include "transfer/format/transfer_types.hpp"

namespace crossflow {

/// Exists from before an upload's admission until after the release of its reservation.
class UploadObserver {
 public:
  virtual ~UploadObserver() = default;

  /// The admission has failed with NoSpace.
  virtual void on_refused() = 0;
  virtual void on_accepted(std::uint64_t size_bytes) = 0;
};

/// Thread-safe.
class IntakeObserver {
 public:
  virtual ~IntakeObserver() = default;

  /// Runs before `policy` takes effect. `domain` selects each tenant's terms.
  virtual void on_policy(const FleetPolicy& policy, std::string_view domain) = 0;
  virtual std::unique_ptr<UploadObserver> observe_upload(const FileKey& key, const SubmitRequest& request) = 0;
};

}  // namespace crossflow
