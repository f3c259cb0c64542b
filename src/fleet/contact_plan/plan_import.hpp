// Converts an ION or HDTN contact plan to a links.csv (docs/contacts.md).
#pragma once

#include <filesystem>

#include "fleet/contact_plan/link_builder.hpp"

namespace crossflow {

struct PlanImportOptions {
  std::filesystem::path input_path;
  std::filesystem::path output_path;
  /// A CSV file with the columns number, node and optionally role. Any other node is named node-NUMBER.
  std::optional<std::filesystem::path> node_table_path;
  std::optional<std::int64_t> epoch_s;  ///< The Unix time of second 0. The default is the first absolute start.
  std::optional<double> delay_ms;       ///< Replaces the plan's light times, which are whole seconds.
  double loss = 0;
  LinkAssumptions assumptions;
};

struct PlanImportReport {
  std::size_t contact_count = 0;  ///< Includes the skipped contacts.
  std::size_t skipped_count = 0;
  std::size_t range_count = 0;
  std::size_t node_count = 0;
  std::size_t link_count = 0;
  std::int64_t end_s = 0;
  std::optional<std::int64_t> epoch_s;  ///< Set if the plan's times are absolute.
  /// One line for each skipped or altered contact, in file order, then one for each assumption that was needed.
  std::vector<std::string> notes;
};

/// Detects the format from the contents. On failure the output file is unchanged.
Result<PlanImportReport> import_plan(const PlanImportOptions& options);

}  // namespace crossflow
