// An ordered map of byte strings in constant memory, for indexes that grow with the number of releases.
#pragma once

#include <sqlite3.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/core/error.hpp"

namespace crossflow {

inline constexpr std::size_t kMigrationBatchSize = 2000;

/// Not thread-safe. What exceeds its cache goes to an unlinked file in $TMPDIR or /var/tmp.
class TemporaryMap {
 public:
  using Entry = std::pair<std::string, std::string>;

  Result<> set_value(std::string_view key, std::string_view value = "");
  Result<std::optional<std::string>> find_value(std::string_view key);
  /// Returns the entries whose keys start with `prefix`, in ascending order.
  Result<std::vector<Entry>> read_entries(const std::string& prefix);
  /// As read_entries(), in batches of at most kMigrationBatchSize.
  Result<> visit_batches(const std::string& prefix, const std::function<Result<>(std::span<const Entry>)>& visit);

 private:
  using PreparedStatement = std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>;

  Result<> open_database();
  Result<> check_code(int code) const;
  /// Returns the first rows, at most kMigrationBatchSize.
  Result<std::vector<Entry>> run_statement(const PreparedStatement& statement, std::string_view first,
                                           std::string_view second);

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_{nullptr, sqlite3_close_v2};
  PreparedStatement insertion_{nullptr, sqlite3_finalize};
  PreparedStatement range_query_{nullptr, sqlite3_finalize};
};

}  // namespace crossflow
