#include "releases/stored_cursor.hpp"

#include "storage/store/store_identity.hpp"

namespace crossflow {

Result<std::optional<std::string>> read_cursor_record(StoreBackend& records, const CursorKeys& keys) {
  ASSIGN_OR_RETURN(auto text, records.read_record(keys.key));
  if (text || !keys.legacy_key) return text;
  return records.read_record(*keys.legacy_key);
}

Result<ReleaseFeed*> StoredCursor::open_feed() {
  if (feed_) return &*feed_;
  RETURN_IF_ERROR(context_.check_store());
  ASSIGN_OR_RETURN(auto text, read_cursor_record(context_.records, keys_));
  const std::optional<StoreIdentity> identity = read_store_identity(context_.records).value_or(identity_);
  if (saved_text_ && !text && identity == identity_) {
    return make_error(ErrorCode::Conflict,
                      "the store's record {} has disappeared; complete the restore, or restart this command to "
                      "continue without it",
                      keys_.key);
  }
  // An earlier process may have crashed before its sync.
  for (const std::string& directory : {get_parent_path(keys_.key), get_retry_queue_directory(context_.tenant)})
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, context_.records.sync_records(directory)));
  ASSIGN_OR_RETURN(ReleaseFeed feed, open_feed_(text.value_or("")));
  RETURN_IF_ERROR(context_.check_store());
  saved_text_ = std::move(text);
  saved_heads_ = feed.get_heads();
  identity_ = identity;
  return &feed_.emplace(std::move(feed));
}

Result<bool> StoredCursor::close_stale_feed() {
  ASSIGN_OR_RETURN(const auto text, read_cursor_record(context_.records, keys_));
  if (text != saved_text_) close_feed();
  return text != saved_text_;
}

Result<> StoredCursor::save_position() {
  if (!feed_) return {};
  std::string text = feed_->encode_cursor();
  // The legacy form implies that the earlier chains of each node have been read.
  std::string legacy_text = keys_.legacy_key && is_at_end() ? feed_->encode_legacy_cursor() : legacy_text_;
  if (text == saved_text_.value_or("") && legacy_text == legacy_text_) return {};
  RETURN_IF_ERROR(context_.check_store());
  ASSIGN_OR_RETURN(const bool is_stale, close_stale_feed());
  if (is_stale) return {};
  RETURN_IF_ERROR(context_.records.replace_record(keys_.key, text));
  if (legacy_text != legacy_text_) RETURN_IF_ERROR(context_.records.replace_record(*keys_.legacy_key, legacy_text));
  // Records expire once the cursor has passed them, so a write to another store must not count.
  RETURN_IF_ERROR(context_.check_store());
  saved_text_ = std::move(text);
  legacy_text_ = std::move(legacy_text);
  saved_heads_ = feed_->get_heads();
  return {};
}

}  // namespace crossflow
