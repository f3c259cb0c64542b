// The part of a satellite that handles its own files: the spool, the intake and the sender.
#pragma once

#include "node/common/node.hpp"
#include "transfer/source/sender.hpp"

namespace crossflow {

/// Returns the directory of the spool of a satellite with this state directory.
std::string get_spool_directory(const std::string& state_directory);

class FileSource {
 public:
  /// Blocks while it opens and loads the spool.
  static Result<std::unique_ptr<FileSource>> open(const NodeSettings& settings, const NodeEnvironment& environment,
                                                  const PayloadHandler& payload, TimePoint now);

  /// Any thread may use these two.
  [[nodiscard]] Intake& get_intake() { return *intake_; }
  [[nodiscard]] Spool& get_spool() { return *spool_; }
  [[nodiscard]] Sender& get_sender() { return *sender_; }

  void add_statistics(NodeStatistics& statistics) const;

 private:
  std::unique_ptr<Spool> spool_;
  std::optional<Intake> intake_;
  std::unique_ptr<Sender> sender_;
};

}  // namespace crossflow
