// What the commands print about a release.
#pragma once

#include "ground/store/ledger_record.hpp"

namespace crossflow {

/// Returns the manifest with its `location`, as one line of JSON.
std::string encode_located_record(const LedgerRecord& record, const std::string& location);
void print_release_header();
/// Returns one line of `releases list`.
std::string format_release(const LedgerRecord& record, const std::string& location, bool is_json);
/// Prints a warning about `result` unless it repeats `previous_warning`, which it updates.
void warn_about_retry(const Result<>& result, std::string& previous_warning);

}  // namespace crossflow
