// Follows the accepted files at their satellites until each is acknowledged or lost.
#pragma once

#include <set>

#include "testbed/emulator/node_clients.hpp"
#include "testbed/emulator/store_observer.hpp"

namespace crossflow {

/// Keeps one long poll at each satellite that has open files.
class ReceiptListener {
 public:
  ReceiptListener(const RunContext& context, NodeClients& clients, StoreObserver& store);

  /// `status` is the node's answer to the submission.
  void follow_file(RowIndex row, const TransferStatus& status);
  /// Follows files that were accepted before this process started.
  void resume_files(std::span<const RowIndex> rows);
  /// Later answers are ignored.
  void stop_listening() { is_stopped_ = true; }
  /// Returns the original rows that the satellite has accepted and not finished.
  [[nodiscard]] const std::set<RowIndex>& get_open_rows(NodeIndex node) const { return satellites_[node].open_rows; }

 private:
  struct Satellite {
    std::set<RowIndex> open_rows;
    std::string cursor;
    bool is_polling = false;
    bool has_gap = false;
  };

  void poll_satellite(NodeIndex node);
  void query_open_files(NodeIndex node);
  void schedule_retry(NodeIndex node);
  void handle_status(NodeIndex node, const TransferStatus& status);

  RunContext context_;
  NodeClients& clients_;
  StoreObserver& store_;
  std::vector<Satellite> satellites_;
  std::vector<bool> is_row_finished_;
  bool is_stopped_ = false;
};

}  // namespace crossflow
