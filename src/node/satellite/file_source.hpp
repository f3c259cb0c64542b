// The part of a satellite that handles its own files: the spool, the intake and the sender.
#pragma once

#include "node/common/node.hpp"
#include "transfer/source/sender.hpp"

namespace crossflow {

/// Without a working spool it has no transfers and refuses files, while the rest of the node runs.
class FileSource {
 public:
  /// Blocks for one attempt to open the spool. Later attempts run on the executor.
  FileSource(const NodeSettings& settings, const NodeEnvironment& environment, const PayloadHandler& payload,
             TimePoint now);

  /// Any thread may use these two.
  [[nodiscard]] Intake& get_intake() { return intake_; }
  [[nodiscard]] Spool& get_spool() { return *spool_; }
  [[nodiscard]] Sender& get_sender() { return *sender_; }

  /// Fails with Unavailable and the cause while the sender may not know every transfer.
  [[nodiscard]] const Result<>& check_loaded() const { return load_result_; }

  /// Checks the spool again while it needs that.
  void poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const {
    return spool_->needs_check() || !load_result_ ? check_time_ : std::nullopt;
  }
  void add_statistics(NodeStatistics& statistics) const;

 private:
  void finish_check(const Result<>& result, TimePoint now);

  Executor& executor_;
  std::unique_ptr<Spool> spool_;
  Intake intake_;
  std::unique_ptr<Sender> sender_;
  Result<> load_result_ = make_error(ErrorCode::Unavailable, "the spool is not loaded");
  std::int64_t loaded_sequence_ = 0;
  OptionalTime check_time_;  ///< nullopt while a check runs.
};

}  // namespace crossflow
