// A database server for a simulation: the real SQLite on a simulated disk, which can be restarted, restored and lost.
#pragma once

#include "base/core/random.hpp"
#include "ground/catalog/catalog_store.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"

namespace crossflow {

struct CatalogFaults {
  bool is_down = false;
  double reply_loss_probability = 0;  ///< After a write has committed.
};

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
  void restore_snapshot(SimulatedDisk snapshot) {
    ++history_count_;
    start_server(std::move(snapshot));
  }
  /// Starts a new incarnation with every committed transaction.
  void restart_server() { start_server(take_snapshot()); }
  void set_faults(const CatalogFaults& faults) { faults_ = faults; }
  /// For checkers: never fails by an injected fault. It is valid until the next restart or restore.
  [[nodiscard]] Database& get_database() const { return *server_->database; }

 private:
  class Connection;
  struct Server {
    SimulatedDisk disk;
    std::unique_ptr<FileSystem> file_system;
    std::unique_ptr<Database> database;
  };

  void start_server(SimulatedDisk snapshot);

  std::shared_ptr<Server> server_;
  std::uint64_t history_count_ = 0;
  std::uint64_t incarnation_count_ = 0;
  CatalogFaults faults_;
  Random random_{0};
};

/// Returns the settings of one process, whose stores are `directories`. `file_system` must outlive them.
CatalogSettings make_simulated_settings(std::shared_ptr<Database> database, FileSystem& file_system,
                                        const std::vector<std::string>& directories,
                                        const DeliveryStoreSettings& store_settings, Clock read_clock);
/// For a process without a clock, which therefore closes a session as soon as that blocks a file. Performs no I/O.
std::unique_ptr<CatalogStore> open_simulated_store(std::shared_ptr<Database> database, FileSystem& file_system,
                                                   const std::vector<std::string>& directories,
                                                   const DeliveryStoreSettings& store_settings = {}, NodeId node = 1);

}  // namespace crossflow
