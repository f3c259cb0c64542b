// A feed of one tenant's releases whose position is a record of the store.
#pragma once

#include "releases/release_feed.hpp"
#include "releases/tenant_delivery.hpp"

namespace crossflow {

struct CursorKeys {
  std::string key;
  /// If set, this record has the position in the form of version 0.2.0. It counts only while `key` is absent, or while
  /// it has the exact form, which a version without `key` writes.
  std::optional<std::string> legacy_key;
};

Result<std::optional<std::string>> read_cursor_record(StoreBackend& records, const CursorKeys& keys);

/// Blocking.
class StoredCursor {
 public:
  using FeedOpener = std::function<Result<ReleaseFeed>(std::string_view cursor)>;

  StoredCursor(const DeliveryContext& context, CursorKeys keys, FeedOpener open_feed)
      : context_(context), keys_(std::move(keys)), open_feed_(std::move(open_feed)) {}

  /// Opens the feed at the stored position unless it is open. Fails with Conflict while a record that this object has
  /// seen is absent, as during a restore, unless the store was adopted since.
  Result<ReleaseFeed*> open_feed();
  void close_feed() { feed_.reset(); }
  /// Closes the feed and returns true if someone else has replaced or removed the record.
  Result<bool> close_stale_feed();
  /// Saves nothing if the feed is closed or stale.
  Result<> save_position();
  [[nodiscard]] const LogHeads& get_saved_heads() const { return saved_heads_; }
  [[nodiscard]] bool is_open() const { return feed_.has_value(); }
  [[nodiscard]] bool is_at_end() const { return feed_ && feed_->is_at_end(); }

 private:
  const DeliveryContext& context_;
  CursorKeys keys_;
  FeedOpener open_feed_;
  std::optional<ReleaseFeed> feed_;
  std::optional<std::string> saved_text_;
  std::string legacy_text_;
  LogHeads saved_heads_;
  std::optional<StoreIdentity> identity_;  // When the feed was opened.
};

}  // namespace crossflow
