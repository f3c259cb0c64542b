// Compares the catalog's record of acceptances with what the satellites hold, and with the ledger.
#pragma once

#include "testbed/fault_trials/operator_error.hpp"

namespace crossflow {

class AcceptanceAuditor {
 public:
  explicit AcceptanceAuditor(const OperatorErrorContext& context);

  /// Call it periodically. Checks each claim of completeness, and that no row disappears without a release. In half of
  /// the trials, it also declares a satellite lost that is not.
  void poll();
  /// Continues the simulation until each file has exactly one state in the catalog, and that state is true.
  void finish_checks();

 private:
  /// The files that a satellite held while the catalog had this batch as its latest.
  struct Sample {
    std::int64_t stream_id = 0;
    std::int64_t batch_number = 0;
    std::int64_t complete_time = 0;
    std::map<FileKey, TransferState> files;
  };
  struct CatalogView;

  [[nodiscard]] CatalogView read_catalog() const;
  [[nodiscard]] std::map<FileKey, TransferState> list_held_files(const std::string& satellite) const;
  [[nodiscard]] std::vector<std::string> list_differences() const;

  const OperatorErrorContext context_;
  std::optional<double> declaration_time_s_;
  std::map<std::string, Sample> samples_;  // By satellite.
  std::string history_id_;
  std::set<FileKey> recorded_files_;  // Since the catalog's last restore.
};

}  // namespace crossflow
