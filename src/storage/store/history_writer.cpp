#include "storage/store/history_writer.hpp"

#include <utility>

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

Result<> HistoryWriter::append_files(std::span<const HistoryFile> files) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Group> group = open_group_;
  group->files.insert(group->files.end(), files.begin(), files.end());
  write_finished_.wait(lock, [&] { return group->result || !is_writing_; });
  if (group->result) return *group->result;
  is_writing_ = true;
  open_group_ = std::make_shared<Group>();
  lock.unlock();
  Result<> result = write_group(*group);
  lock.lock();
  is_writing_ = false;
  group->result = result;
  write_finished_.notify_all();
  return result;
}

bool HistoryWriter::is_writing() {
  const std::lock_guard lock(mutex_);
  return is_writing_;
}

Result<> HistoryWriter::write_group(const Group& group) {
  if (unconfirmed_text_) RETURN_IF_ERROR(write_unconfirmed_entry());
  HistoryEntry entry{.span = get_span(head_ + 1), .new_file_count = group.files.size()};
  recent_files_.push_back(group.files);
  for (const auto& files : std::span(recent_files_).last(entry.span))
    entry.files.insert(entry.files.end(), files.begin(), files.end());
  if (entry.span == kLargeSpan) recent_files_.clear();
  unconfirmed_text_ = encode_history_entry(entry);
  return write_unconfirmed_entry();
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
