// The permanent record of what happened to a file ID. Its JSON form is the manifest that tenants read.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "storage/naming/delivery_key.hpp"

namespace crossflow {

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

  bool operator==(const ReleaseInfo&) const = default;
};

struct LedgerRecord {
  DeliveryKey key;
  std::optional<ReleaseInfo> release;  ///< nullopt if the file ID was cancelled.
  std::string attempt_id;              ///< The attempt that was released.
  std::string path;                    ///< Of the released file or object, relative to the store.

  bool operator==(const LedgerRecord&) const = default;
};

/// Returns the bytes that ReleaseInfo::signature covers: `key`, and `release` without its signature and certificate.
Bytes encode_release_statement(const DeliveryKey& key, const ReleaseInfo& release);

/// Returns one line of JSON, with its newline.
std::string encode_ledger_record(const LedgerRecord& record);
/// Fails with Corrupt or UnsupportedFormat.
Result<LedgerRecord> parse_ledger_record(std::string_view text);

}  // namespace crossflow
