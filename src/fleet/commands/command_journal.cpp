#include "fleet/commands/command_journal.hpp"

#include <boost/endian/conversion.hpp>

#include "base/wire/protobuf_bytes.hpp"
#include "fleet/commands/signed_command.hpp"
#include "fleet/documents/signed_document.hpp"

namespace crossflow {
namespace {

constexpr const char* kFileName = "/commands.1";  // The suffix is the format version.
/// A copy is a 64-bit hash, a 32-bit length, and the Journal that they describe.
constexpr std::size_t kCopyBytes = 64 << 10;
constexpr std::size_t kLengthOffset = 8;
constexpr std::size_t kHeaderBytes = 12;
/// Leaves room for the header and the generation.
constexpr std::size_t kMaxJournalBytes = kCopyBytes - 32;
constexpr int kMaxEntryCount = 1024;

std::optional<commands::Journal> decode_copy(ByteView copy) {
  const std::size_t length = boost::endian::load_little_u32(&copy[kLengthOffset]);
  if (length > copy.size() - kHeaderBytes) return std::nullopt;
  const ByteView encoded = copy.subspan(kHeaderBytes, length);
  if (compute_short_hash(encoded) != boost::endian::load_little_u64(copy.data())) return std::nullopt;
  Result<commands::Journal> journal = parse_protobuf<commands::Journal>(encoded);
  return journal ? std::optional(std::move(*journal)) : std::nullopt;
}

}  // namespace

bool may_supersede(const commands::Journal::Entry& newer, const commands::Journal::Entry& older) {
  const bool are_products = newer.product_resource() != 0 && older.product_resource() != 0;
  return newer.sequence() > older.sequence() && (are_products ? newer.product_resource() == older.product_resource()
                                                              : have_common_state(newer.resource(), older.resource()));
}

void trim_journal(commands::Journal& journal) {
  auto& entries = *journal.mutable_entries();
  while (entries.size() > kMaxEntryCount) {
    const auto oldest = std::min_element(entries.begin(), entries.end(), [](const auto& left, const auto& right) {
      return std::tuple(!left.has_outcome(), left.sequence(), left.issue_time_ms()) <
             std::tuple(!right.has_outcome(), right.sequence(), right.issue_time_ms());
    });
    journal.set_forgotten_time_ms(std::max(journal.forgotten_time_ms(), oldest->issue_time_ms()));
    journal.set_forgotten_sequence(std::max(journal.forgotten_sequence(), oldest->sequence()));
    for (commands::Journal::Entry& entry : entries) {
      if (!entry.has_outcome() && may_supersede(*oldest, entry)) entry.set_is_superseded(true);
    }
    entries.erase(oldest);
  }
  std::size_t size = journal.ByteSizeLong();
  for (commands::Journal::Entry& entry : entries) {
    if (size <= kMaxJournalBytes || !entry.has_outcome()) continue;
    size -= entry.outcome().text().size();
    entry.mutable_outcome()->clear_text();
  }
}

Result<commands::Journal> JournalFile::open_journal(std::uint64_t new_id) {
  ASSIGN_OR_RETURN(file_, file_system_.open_file(directory_ + kFileName, OpenMode::Create));
  ASSIGN_OR_RETURN(const std::uint64_t size, file_->get_size());
  Bytes contents(2 * kCopyBytes);
  if (size == contents.size()) RETURN_IF_ERROR(file_->read_bytes(0, contents));
  commands::Journal journal;
  journal.set_id(new_id);
  for (const std::size_t offset : {std::size_t{0}, kCopyBytes}) {
    std::optional<commands::Journal> copy = decode_copy(ByteView(contents).subspan(offset, kCopyBytes));
    if (copy && copy->generation() > journal.generation()) journal = std::move(*copy);
  }
  if (size != contents.size()) {
    RETURN_IF_ERROR(file_->write_bytes(0, contents));
    RETURN_IF_ERROR(file_->set_size(contents.size()));
  }
  generation_ = journal.generation();
  trim_journal(journal);
  // What was read may be visible but not durable, if the last process ended before its sync.
  RETURN_IF_ERROR(store_journal(journal));
  RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  return journal;
}

Result<> JournalFile::store_journal(commands::Journal journal) {
  journal.set_generation(generation_ + 1);
  const Bytes encoded = encode_protobuf(journal);
  CROSSFLOW_CHECK(kHeaderBytes + encoded.size() <= kCopyBytes);
  Bytes copy(kHeaderBytes + encoded.size());
  boost::endian::store_little_u64(copy.data(), compute_short_hash(encoded));
  boost::endian::store_little_u32(&copy[kLengthOffset], static_cast<std::uint32_t>(encoded.size()));
  std::ranges::copy(encoded, copy.begin() + kHeaderBytes);
  RETURN_IF_ERROR(file_->write_bytes(journal.generation() % 2 * kCopyBytes, copy));
  RETURN_IF_ERROR(file_->sync_data());
  ++generation_;
  return {};
}

}  // namespace crossflow
