// One libpq connection and its prepared statements.
#pragma once

#include <libpq-fe.h>

#include <functional>
#include <map>
#include <unordered_map>

#include "base/core/time.hpp"
#include "ground/database/database.hpp"

namespace crossflow {

/// libpq's connection keywords and their values.
using PostgresOptions = std::map<std::string, std::string>;

enum class TransactionMode : std::uint8_t { Read, RowWrite, Write };

/// Belongs to one thread at a time.
class PostgresConnection {
 public:
  /// Called a few times a second while the server is silent, with the duration of the silence. An error ends the wait.
  using SilenceHandler = std::function<Result<>(Duration)>;

  /// Connects to one server. Fails with Unavailable for a standby, and with InvalidArgument for unsafe settings.
  static Result<std::unique_ptr<PostgresConnection>> open(const PostgresOptions& options);

  /// Sends the transaction as one Query message. The server reads all of it first, so a paused client holds no lock.
  /// `script` runs before `statements`.
  TransactionResult run_transaction(const Statements& statements, TransactionMode mode, const std::string& script,
                                    const SilenceHandler& handle_silence);
  /// Returns false once a reply was abandoned or the server has closed the connection.
  bool is_usable();
  /// Each promotion increments the timeline.
  [[nodiscard]] const std::string& get_timeline() const { return timeline_; }
  [[nodiscard]] const std::string& get_start_time() const { return start_time_; }

 private:
  PostgresConnection() = default;
  /// Returns the EXECUTE statements, after preparing those that are new.
  Result<std::string> format_calls(const Statements& statements, const SilenceHandler& handle_silence);
  TransactionResult run_script(const std::string& script, const SilenceHandler& handle_silence);
  Result<> wait_for_result(const SilenceHandler& handle_silence);

  std::unique_ptr<PGconn, void (*)(PGconn*)> handle_{nullptr, PQfinish};
  bool is_broken_ = false;
  std::string timeline_;
  std::string start_time_;
  std::unordered_map<std::string, std::uint64_t> statement_numbers_;  ///< By parameter types and text.
  std::uint64_t next_statement_number_ = 0;
};

}  // namespace crossflow
