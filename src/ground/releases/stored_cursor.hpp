// A feed of one tenant's releases whose position is a record of the store.
#pragma once

#include "ground/releases/release_feed.hpp"
#include "ground/releases/tenant_delivery.hpp"

namespace crossflow {

struct CursorKeys {
  std::string key;
  /// If set, this record has the position in the form of version 0.2.0. It counts only while `key` is absent, or while
  /// it has the exact form, which a version without `key` writes.
  std::optional<std::string> legacy_key;
  /// If set, this record has the ID of the store once `key` has a position. It is beside the names of the log's chains,
  /// so a restore that has reached those shows that `key` is still to come.
  std::optional<std::string> marker_key;
};

Result<std::optional<std::string>> read_cursor_record(StoreBackend& records, const CursorKeys& keys);

/// Blocking.
class StoredCursor {
 public:
  using FeedOpener = std::function<Result<ReleaseFeed>(std::string_view cursor)>;

  StoredCursor(const DeliveryContext& context, CursorKeys keys, FeedOpener open_feed)
      : context_(context), keys_(std::move(keys)), open_feed_(std::move(open_feed)) {}

  /// Opens the feed at the stored position unless it is open. Fails with Conflict while a record that this object has
  /// seen, or that has a marker, is absent, as during a restore, unless the store was adopted since.
  Result<ReleaseFeed*> open_feed();
  void close_feed() { feed_.reset(); }
  /// Closes the feed and returns true if someone else has replaced or removed the record.
  Result<bool> close_stale_feed();
  /// Saves nothing if the feed is closed or stale.
  Result<> save_position();
  /// Writes the marker unless it is current. In an adopted store, it first passes each release before the saved
  /// position to `audit_release`, and returns true. Call it after save_position().
  Result<bool> save_marker(const std::function<Result<>(const LedgerRecord&)>& audit_release);
  /// As the function of log_gaps.hpp, for the releases that this cursor covers.
  Result<std::vector<std::string>> list_unlogged_files(const std::set<std::size_t>& failed_stores);
  [[nodiscard]] const LogHeads& get_saved_heads() const { return saved_heads_; }
  [[nodiscard]] bool is_open() const { return feed_.has_value(); }
  [[nodiscard]] bool is_at_end() const { return feed_ && feed_->is_at_end(); }

 private:
  /// Fails with Conflict if the marker shows that the store with `identity` has had the record.
  Result<> check_marker(const std::optional<StoreIdentity>& identity);

  const DeliveryContext& context_;
  CursorKeys keys_;
  FeedOpener open_feed_;
  std::optional<ReleaseFeed> feed_;
  std::optional<std::string> saved_text_;
  std::string legacy_text_;
  LogHeads saved_heads_;
  bool is_marker_saved_ = false;
  bool is_audited_ = false;
  std::optional<StoreIdentity> identity_;  // When the feed was opened.
};

}  // namespace crossflow
