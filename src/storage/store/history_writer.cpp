#include "storage/store/history_writer.hpp"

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

}  // namespace crossflow
