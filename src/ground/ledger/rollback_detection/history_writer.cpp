#include "ground/ledger/rollback_detection/history_writer.hpp"

namespace crossflow {
namespace {

/// A chain of n entries can be read in n / kLargeSpan + 30 reads, and lists each file three times.
constexpr std::uint64_t kSmallSpan = 16;
constexpr std::uint64_t kLargeSpan = kSmallSpan * kSmallSpan;

std::uint64_t get_span(std::uint64_t number) {
  if (number % kLargeSpan == 0) return kLargeSpan;
  return number % kSmallSpan == 0 ? kSmallSpan : 1;
}

}  // namespace

std::string HistoryWriter::encode_entry(std::uint64_t number, const std::vector<HistoryFile>& items) {
  HistoryEntry entry{.span = get_span(number), .new_file_count = items.size()};
  recent_files_.push_back(items);
  for (const auto& files : std::span(recent_files_).last(entry.span))
    entry.files.insert(entry.files.end(), files.begin(), files.end());
  if (entry.span == kLargeSpan) recent_files_.clear();
  return encode_history_entry(entry);
}

Result<> HistoryWriter::append_files(std::span<const HistoryFile> files) {
  return groups_.commit_items(files, [&](const std::vector<HistoryFile>& group) -> Result<> {
    if (unconfirmed_text_) RETURN_IF_ERROR(write_unconfirmed_entry());
    unconfirmed_text_ = encode_entry(head_ + 1, group);
    return write_unconfirmed_entry();
  });
}

Result<> HistoryWriter::write_unconfirmed_entry() {
  Result<> result = backend_.create_record(directory_.get_entry_key(head_ + 1), *unconfirmed_text_);
  if (!result && result.error().code == ErrorCode::AlreadyExists) result = backend_.sync_records(directory_.get_key());
  RETURN_IF_ERROR(confirm_entry_(head_ + 1, result));
  ++head_;
  unconfirmed_text_.reset();
  return {};
}

}  // namespace crossflow
