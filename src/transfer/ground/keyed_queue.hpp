// A bounded FIFO queue in which a newer value replaces the queued value of its key.
#pragma once

#include <list>
#include <map>
#include <utility>

namespace crossflow {

template <typename Key, typename Value, std::size_t MaxSize>
class KeyedQueue {
 public:
  /// A replacement keeps the position of the old value. A new key is dropped if the queue is full.
  void push(const Key& key, Value value) {
    if (const auto position = positions_.find(key); position != positions_.end()) {
      position->second->second = std::move(value);
    } else if (size() < MaxSize) {
      positions_[key] = entries_.emplace(entries_.end(), key, std::move(value));
    }
  }

  void erase(const Key& key) {
    if (auto node = positions_.extract(key)) entries_.erase(node.mapped());
  }

  /// These two require a queue that is not empty.
  [[nodiscard]] const Value& front() const { return entries_.front().second; }
  void pop() { erase(entries_.front().first); }

  [[nodiscard]] bool contains(const Key& key) const { return positions_.contains(key); }
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }

 private:
  using Entries = std::list<std::pair<Key, Value>>;

  Entries entries_;
  std::map<Key, typename Entries::iterator> positions_;
};

}  // namespace crossflow
