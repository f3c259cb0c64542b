// Appends numbered entries to a store, so that no entry exists before its predecessor is durable.
#pragma once

#include <condition_variable>

#include "storage/store/store_backend.hpp"

namespace crossflow {

/// Blocking and thread-safe. Concurrent calls share one entry. The virtual functions run one at a time.
template <typename Item>
class ChainWriter {
 public:
  explicit ChainWriter(StoreBackend& backend) : backend_(backend) {}
  virtual ~ChainWriter() = default;

  /// On success, a durable and confirmed entry holds `items`.
  Result<> append_items(std::span<const Item> items) {
    std::unique_lock lock(mutex_);
    const std::shared_ptr<Group> group = open_group_;
    group->items.insert(group->items.end(), items.begin(), items.end());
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

  [[nodiscard]] bool is_writing() {
    const std::lock_guard lock(mutex_);
    return is_writing_;
  }

 protected:
  [[nodiscard]] virtual std::string get_entry_key(std::uint64_t number) const = 0;
  /// Runs once for each number, in order from 1.
  virtual std::string encode_entry(std::uint64_t number, const std::vector<Item>& items) = 0;
  /// Runs after each try to write entry `number`. The entry counts only if this succeeds.
  virtual Result<> confirm_entry(std::uint64_t number, const Result<>& write_result) = 0;
  [[nodiscard]] StoreBackend& get_backend() const { return backend_; }

 private:
  struct Group {
    std::vector<Item> items;
    std::optional<Result<>> result;
  };

  Result<> write_group(const Group& group) {
    if (unconfirmed_text_) RETURN_IF_ERROR(write_unconfirmed_entry());
    unconfirmed_text_ = encode_entry(head_ + 1, group.items);
    return write_unconfirmed_entry();
  }

  Result<> write_unconfirmed_entry() {
    const std::string key = get_entry_key(head_ + 1);
    Result<> result = backend_.create_record(key, *unconfirmed_text_);
    if (!result && result.error().code == ErrorCode::AlreadyExists)
      result = backend_.sync_records(get_parent_path(key));
    RETURN_IF_ERROR(confirm_entry(head_ + 1, result));
    ++head_;
    unconfirmed_text_.reset();
    return {};
  }

  StoreBackend& backend_;
  std::mutex mutex_;
  std::condition_variable write_finished_;
  std::shared_ptr<Group> open_group_ = std::make_shared<Group>();
  bool is_writing_ = false;

  // Only the thread that has set is_writing_ uses these.
  std::uint64_t head_ = 0;
  std::optional<std::string> unconfirmed_text_;  // Of entry head_ + 1. A failed write may still take effect.
};

}  // namespace crossflow
