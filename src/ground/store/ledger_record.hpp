// The permanent record of what happened to a file ID. Its JSON form is the manifest that tenants read.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/core/bytes.hpp"
#include "base/core/time.hpp"
#include "base/naming/cancellation.hpp"
#include "base/naming/delivery_key.hpp"
#include "base/naming/known_stores.hpp"

namespace boost::json {
class value;  // NOLINT(readability-identifier-naming)
}

namespace crossflow {

/// The cancellation of one of its file IDs records an event, such as the confirmation of a command.
inline constexpr char kEventTenant[] = "crossflow-history-events";

struct ReleaseInfo {
  std::string name;
  std::uint64_t size = 0;
  Digest sha256{};
  std::string satellite;
  WallTime accept_time;   ///< Stored in microseconds.
  WallTime release_time;  ///< Stored in microseconds.
  std::map<std::string, std::string> metadata;
  /// The tenant's receipt: the releasing ground node's signature (SignaturePurpose::Release) of
  /// encode_release_statement(), and its certificate.
  Bytes signature;
  Bytes certificate;
  std::optional<WallTime> deadline;  ///< In microseconds. Not signed, so that older verifiers accept the receipt.

  [[nodiscard]] bool is_late() const { return deadline && release_time > *deadline; }
  bool operator==(const ReleaseInfo&) const = default;
};

/// The one chain of its tenant's release log that may list a release.
struct LogPosition {
  std::uint64_t store_id = 0;  ///< The position is void after an adoption.
  HistoryChain chain;
  std::uint64_t entry_count = 0;  ///< Of the chain before the commit, so only later entries can list the release.

  bool operator==(const LogPosition&) const = default;
};

std::string get_chain_name(const HistoryChain& chain);
/// Removes a result of get_chain_name(), and a '-' after it, from the start of `text`.
bool take_chain_name(std::string_view& text, HistoryChain& chain);

struct LedgerRecord {
  DeliveryKey key;
  std::optional<ReleaseInfo> release;       ///< nullopt if the file ID was cancelled.
  std::string attempt_id;                   ///< The attempt that was released.
  std::string path;                         ///< Of the released file or object, relative to the store.
  std::optional<LogPosition> log_position;  ///< nullopt in the records of earlier versions.
  /// Not stored. The record answers for another manifest, and its own file is lost or unresolved.
  bool lacks_publication = false;
  std::size_t store_index = 0;  ///< Not in the JSON form. A catalog sets it to the store that holds the content.
  Cancellation cancellation;    ///< Only without `release`.

  bool operator==(const LedgerRecord&) const = default;
};

/// Returns the bytes that ReleaseInfo::signature covers: `key`, and `release` without its signature and certificate.
Bytes encode_release_statement(const DeliveryKey& key, const ReleaseInfo& release);

/// Returns one line of JSON, with its newline.
std::string encode_ledger_record(const LedgerRecord& record);
/// Fails with Corrupt or UnsupportedFormat.
Result<LedgerRecord> parse_ledger_record(std::string_view text);
Result<LedgerRecord> parse_ledger_json(const boost::json::value& json);

}  // namespace crossflow
