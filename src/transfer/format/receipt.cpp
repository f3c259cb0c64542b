#include "transfer/format/receipt.hpp"

#include "base/crypto/sha256.hpp"

namespace crossflow {
namespace {
constexpr std::uint8_t kReceiptVersion = 1;
}  // namespace

Digest compute_file_digest(const DeliveryKey& key) {
  // Unambiguous, because neither identifier contains '/'.
  const std::string text = key.file.tenant + '/' + key.file.file_id + '/' + to_hex(key.manifest_hash);
  return compute_sha256(as_byte_view(text));
}

Digest compute_unsegmented_digest(const FileKey& key, Manifest manifest) {
  manifest.segmentation.segment_bytes = 0;
  manifest.segment_hashes.clear();
  return compute_file_digest({key, compute_sha256(encode_manifest(manifest))});
}

Bytes encode_receipt_statement(std::span<const ReceiptEntry> entries) {
  Bytes statement{kReceiptVersion};
  const auto append_entry = [&](const Digest& digest, DeliveryOutcome outcome) {
    std::ranges::copy(digest, std::back_inserter(statement));
    statement.push_back(static_cast<std::uint8_t>(outcome));
  };
  for (const ReceiptEntry& entry : entries) {
    append_entry(entry.file_digest, entry.outcome);
    if (entry.released_digest) append_entry(*entry.released_digest, DeliveryOutcome::Released);
  }
  return statement;
}

Result<std::vector<ReceiptEntry>> parse_receipt_statement(ByteView statement) {
  if (statement.size() % kReceiptEntryBytes != 1) {
    return make_error(ErrorCode::Corrupt, "the receipt statement has {} bytes", statement.size());
  }
  if (statement[0] != kReceiptVersion) {
    return make_error(ErrorCode::UnsupportedFormat, "the receipt has version {}, expected {}", statement[0],
                      kReceiptVersion);
  }
  std::vector<ReceiptEntry> entries;
  for (ByteView rest = statement.subspan(1); !rest.empty(); rest = rest.subspan(kReceiptEntryBytes)) {
    ReceiptEntry& entry = entries.emplace_back();
    std::ranges::copy(rest.first(sizeof(Digest)), entry.file_digest.begin());
    entry.outcome = static_cast<DeliveryOutcome>(rest[sizeof(Digest)]);
    if (entry.outcome < DeliveryOutcome::Released || entry.outcome > DeliveryOutcome::Conflict) {
      return make_error(ErrorCode::Corrupt, "the receipt has the unknown outcome {}", rest[sizeof(Digest)]);
    }
  }
  return entries;
}

}  // namespace crossflow
