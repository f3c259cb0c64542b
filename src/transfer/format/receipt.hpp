// The statement that a ground node signs for a source. It reports ledger records, which never change, so a replayed
// receipt is still true.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/naming/delivery_key.hpp"
#include "transfer/format/manifest.hpp"

namespace crossflow {

/// The values are part of the statement.
enum class DeliveryOutcome : std::uint8_t { Released = 1, Cancelled = 2, Conflict = 3 };

struct ReceiptEntry {
  Digest file_digest{};  ///< See compute_file_digest().
  DeliveryOutcome outcome = DeliveryOutcome::Conflict;
  /// For a conflict: compute_unsegmented_digest() of the released file. It is encoded, and parsed, as the next entry,
  /// with the outcome Released. Earlier versions ignore that entry, because none of their files has its digest.
  std::optional<Digest> released_digest;

  bool operator==(const ReceiptEntry&) const = default;
};

inline constexpr std::size_t kReceiptEntryBytes = sizeof(Digest) + 1;

/// Returns a hash of the tenant, the file ID and the manifest hash.
Digest compute_file_digest(const DeliveryKey& key);

/// As compute_file_digest(), but equal for all segmentations of a file. No valid manifest has this file digest.
Digest compute_unsegmented_digest(const FileKey& key, Manifest manifest);

Bytes encode_receipt_statement(std::span<const ReceiptEntry> entries);
Result<std::vector<ReceiptEntry>> parse_receipt_statement(ByteView statement);

}  // namespace crossflow
