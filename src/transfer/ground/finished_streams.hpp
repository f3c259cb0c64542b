// What a ground node remembers of the streams that it no longer holds.
#pragma once

#include <deque>
#include <unordered_map>

#include "base/core/backoff.hpp"
#include "transfer/format/receipt.hpp"
#include "transfer/format/status_format.pb.h"
#include "transfer/ground/stream_assembly.hpp"

namespace crossflow {

/// Caches the most recently finished streams, so that late data and repeated queries cost one lookup.
class FinishedStreams {
 public:
  struct Record {
    status_format::StreamState state = status_format::STORED;
    std::optional<ReceiptEntry> receipt_entry;
    TimePoint expiry_time = TimePoint::max();
    Backoff deferral{2s, 15min, /*factor=*/4};
    std::weak_ptr<const StreamAssembly> space_waiter;  ///< A deferral lasts at least as long as this segment.
    bool defers_file = false;
    bool has_outcome = false;
    bool is_key_unknown = false;
  };

  [[nodiscard]] const Record* find_record(std::uint64_t stream_id, TimePoint now) const {
    const auto position = records_.find(stream_id);
    if (position == records_.end()) return nullptr;
    const Record& record = position->second;
    return now >= record.expiry_time && record.space_waiter.expired() ? nullptr : &record;
  }
  /// Reports a dropped stream as decoded for an exponentially growing time, which delays its retransmission.
  void defer_stream(std::uint64_t stream_id, std::weak_ptr<const StreamAssembly> space_waiter, TimePoint now) {
    const auto position = records_.find(stream_id);
    Backoff deferral = position == records_.end() ? Record().deferral : position->second.deferral;
    const TimePoint expiry_time = now + deferral.take_delay();
    add_record(stream_id, {.state = status_format::DECODED,
                           .expiry_time = expiry_time,
                           .deferral = deferral,
                           .space_waiter = std::move(space_waiter)});
  }
  /// Defers the file of a dropped stream until `expiry_time` or end_deferrals().
  void defer_file(std::uint64_t stream_id, TimePoint expiry_time) {
    add_record(stream_id, {.state = status_format::DECODED, .expiry_time = expiry_time, .defers_file = true});
  }
  void end_deferrals(TimePoint now) {
    for (auto& [stream_id, record] : records_) {
      if (record.state == status_format::DECODED) record.expiry_time = now;
    }
  }
  void expire_stored_streams() {
    for (auto& [stream_id, record] : records_) {
      if (record.state == status_format::STORED) record.expiry_time = TimePoint::min();
    }
  }
  void add_record(std::uint64_t stream_id, const Record& record) {
    if (records_.insert_or_assign(stream_id, record).second) stream_ids_.push_back(stream_id);
    if (stream_ids_.size() <= kMaxRecordCount) return;
    records_.erase(stream_ids_.front());
    stream_ids_.pop_front();
  }

 private:
  static constexpr std::size_t kMaxRecordCount = 100'000;

  std::unordered_map<std::uint64_t, Record> records_;
  std::deque<std::uint64_t> stream_ids_;  ///< Oldest first.
};

}  // namespace crossflow
