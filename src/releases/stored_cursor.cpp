#include "releases/stored_cursor.hpp"

#include "storage/store/store_identity.hpp"

namespace crossflow {
namespace {

Result<std::optional<std::string>> read_legacy_record(StoreBackend& records, const CursorKeys& keys) {
  return keys.legacy_key ? records.read_record(*keys.legacy_key) : std::nullopt;
}

bool has_exact_form(std::string_view cursor) { return cursor.find(R"("checksum":)") != std::string_view::npos; }

}  // namespace

Result<std::optional<std::string>> read_cursor_record(StoreBackend& records, const CursorKeys& keys) {
  ASSIGN_OR_RETURN(auto legacy_text, read_legacy_record(records, keys));
  if (legacy_text && has_exact_form(*legacy_text)) return legacy_text;
  ASSIGN_OR_RETURN(const auto text, records.read_record(keys.key));
  return text ? text : legacy_text;
}

Result<ReleaseFeed*> StoredCursor::open_feed() {
  if (feed_) return &*feed_;
  RETURN_IF_ERROR(context_.check_store());
  ASSIGN_OR_RETURN(auto text, read_cursor_record(context_.records, keys_));
  ASSIGN_OR_RETURN(const auto legacy_text, read_legacy_record(context_.records, keys_));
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
  legacy_text_ = legacy_text.value_or("");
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
  std::string legacy_text = has_exact_form(legacy_text_) ? text : legacy_text_;
  // The legacy form implies that the earlier chains of each node have been read.
  if (keys_.legacy_key && is_at_end()) legacy_text = feed_->encode_legacy_cursor();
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
