// Reads the accepted files that are not released, and what their satellites have last reported.
#pragma once

#include "fleet/acceptances/acceptances.pb.h"
#include "ground/queries/catalog_reader.hpp"
#include "transfer/format/transfer_types.hpp"

namespace crossflow {

struct AcceptanceRow {
  FileKey key;
  std::string satellite;
  std::string name;
  ProductMembership product;
  std::uint64_t size = 0;
  WallTime accept_time;
  std::optional<WallTime> deadline;
  Priority priority = Priority::Normal;
  std::string state;  ///< The name of a TransferState, "missing" or "lost".
  std::string failure_reason;
  std::optional<WallTime> end_time;  ///< nullopt while the file is open.
};

/// A query is "SELECT [more, ]kAcceptanceColumns FROM acceptances ...".
inline constexpr std::string_view kAcceptanceColumns =
    "tenant, file_id, satellite, name, product, product_file_count, size, accept_time, deadline, priority, state,"
    " failure_reason, end_time";
/// `row` ends with kAcceptanceColumns.
AcceptanceRow parse_acceptance(const SqlRow& row);

struct AcceptanceFilter {
  std::optional<std::string> satellite;
  std::optional<std::string> tenant;
  std::optional<std::string> file_id;
  std::optional<std::string> product;
  std::optional<std::string> state;  ///< "sending" selects the queued files with sent bytes.
  std::string text;                  ///< Selects at least the rows that matches_search() would.
  bool includes_ended = false;
  std::size_t max_count = 100'000;
};

struct SatelliteReport {
  WallTime time;
  std::optional<WallTime> complete_time;  ///< The catalog has each file that the satellite had accepted by then.
  std::uint64_t unreported_count = 0;
  acceptances::Progress progress;  ///< Empty unless its list has a row of the satellite.

  /// These return null and 0 for a tenant or a file of which nothing was being sent.
  [[nodiscard]] const acceptances::Progress::Flow* find_flow(const std::string& tenant) const;
  [[nodiscard]] std::uint64_t get_sent_bytes(const FileKey& key) const;
};

struct AcceptanceList {
  std::vector<AcceptanceRow> rows;  ///< By satellite, and then oldest first.
  std::size_t match_count = 0;
  std::map<std::string, SatelliteReport> reports;  ///< Of all satellites.
};

/// The rows and the reports are one snapshot. A row can outlast its file's release by a second.
Result<AcceptanceList> list_acceptances(const CatalogReader& catalog, const AcceptanceFilter& filter);

}  // namespace crossflow
