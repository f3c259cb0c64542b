// A database server for a simulation: the real SQLite on a simulated disk, which can be restarted, restored and lost.
#pragma once

#include "ground/database/database.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"

namespace crossflow {

/// It and its connections belong to one thread at a time.
class SimulatedCatalog {
 public:
  /// Called with "read" or "write" before a transaction, and with "reply" after a write has committed. It may run the
  /// transactions of other processes. Its error fails the transaction, or loses the reply.
  using TransactionHook = std::function<Result<>(std::string_view operation)>;

  SimulatedCatalog() { restore_snapshot(SimulatedDisk(0)); }

  /// The connection follows each restart and restore, unless `stays_with_server`, as a node does that reaches only a
  /// former primary. It must not outlive this object.
  std::shared_ptr<Database> connect(TransactionHook hook = {}, bool stays_with_server = false);

  [[nodiscard]] SimulatedDisk take_snapshot() const { return server_->disk.take_snapshot(); }
  /// Starts a new incarnation from `snapshot`. The previous server keeps running for the connections that stay with it.
  void restore_snapshot(SimulatedDisk snapshot);
  /// Starts a new incarnation with every committed transaction.
  void restart_server() { restore_snapshot(take_snapshot()); }
  /// While the server is down, every transaction fails with Unavailable.
  void set_down(bool is_down) { is_down_ = is_down; }

 private:
  class Connection;
  struct Server {
    SimulatedDisk disk;
    std::unique_ptr<FileSystem> file_system;
    std::unique_ptr<Database> database;
  };

  std::shared_ptr<Server> server_;
  std::uint64_t incarnation_count_ = 0;
  bool is_down_ = false;
};

}  // namespace crossflow
