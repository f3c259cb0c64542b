#include "ground/releases/stored_cursor.hpp"

#include "ground/releases/log_gaps.hpp"
#include "ground/store/store_identity.hpp"

namespace crossflow {
namespace {

Result<std::optional<std::string>> read_legacy_record(StoreBackend& records, const CursorKeys& keys) {
  return keys.legacy_key ? records.read_record(*keys.legacy_key) : std::nullopt;
}

bool has_exact_form(std::string_view cursor) { return cursor.find(R"("checksum":)") != std::string_view::npos; }

std::string encode_marker(const StoreIdentity& identity) { return fmt::format("{:016x}\n", identity.id); }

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
  if (!text) RETURN_IF_ERROR(check_marker(identity));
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
  if (identity != identity_) is_marker_saved_ = is_audited_ = false;
  identity_ = identity;
  return &feed_.emplace(std::move(feed));
}

Result<> StoredCursor::check_marker(const std::optional<StoreIdentity>& identity) {
  if (!keys_.marker_key) return {};
  ASSIGN_OR_RETURN(const auto marker, context_.records.read_record(*keys_.marker_key));
  if (!marker || (identity && !marker->empty() && *marker != encode_marker(*identity))) return {};
  // Another process may have written both records since the caller's read.
  ASSIGN_OR_RETURN(const auto text, read_cursor_record(context_.records, keys_));
  if (text) return make_error(ErrorCode::Unavailable, "another process has just created {}", keys_.key);
  return make_error(ErrorCode::Conflict,
                    "the store lacks its record {}; complete the restore, or remove {}/{} to continue without it",
                    keys_.key, kStoreStateDirectory, *keys_.marker_key);
}

Result<bool> StoredCursor::save_marker(const std::function<Result<>(const LedgerRecord&)>& audit_release) {
  if (is_marker_saved_ || !feed_ || !keys_.marker_key || !identity_) return false;
  const std::string text = encode_marker(*identity_);
  ASSIGN_OR_RETURN(const auto marker, context_.records.read_record(*keys_.marker_key));
  is_marker_saved_ = marker == text;
  const bool needs_audit = !is_marker_saved_ && !is_audited_ && identity_->generation > 0;
  if (needs_audit) {
    ASSIGN_OR_RETURN(ReleaseFeed feed, open_feed_(""));
    feed.suppress_loss_reports();
    feed.set_limit(saved_heads_, {});
    for (bool has_more = true; has_more;) {
      ASSIGN_OR_RETURN(const auto releases, feed.read_releases());
      for (const LedgerRecord& record : releases) RETURN_IF_ERROR(audit_release(record));
      has_more = !releases.empty();
    }
    RETURN_IF_ERROR(context_.check_store());
    is_audited_ = true;
  }
  // The marker must not create the directory of a log that does not exist.
  const auto has_first_log = [](const auto& entry) { return entry.first.first == 0 && !entry.second.empty(); };
  // A failure delays no delivery, and the next call repeats the write.
  if (!is_marker_saved_ && std::ranges::any_of(saved_heads_, has_first_log))
    is_marker_saved_ = context_.check_store() && context_.records.replace_record(*keys_.marker_key, text);
  return needs_audit;
}

Result<std::vector<std::string>> StoredCursor::list_unlogged_files(const std::set<std::size_t>& failed_stores) {
  ASSIGN_OR_RETURN(ReleaseFeed feed, open_feed_(""));
  ASSIGN_OR_RETURN(auto file_ids,
                   crossflow::list_unlogged_files(context_.store, context_.tenant, std::move(feed), failed_stores));
  RETURN_IF_ERROR(context_.check_store());
  return file_ids;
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
  if (text == saved_text_.value_or("") && legacy_text == legacy_text_) {
    saved_heads_ = feed_->get_heads();  // A store that has failed adds its heads later.
    return {};
  }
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
