#include "fleet/operations/command_log.hpp"

#include <charconv>

#include "base/file_system/file_system.hpp"
#include "fleet/documents/signed_document.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kSnapshotInterval = 128;
constexpr std::size_t kMaxRemovalsPerCall = 4;
/// Each exchange reads the last entry again, so a larger one is followed by an empty one.
constexpr std::size_t kMaxLastEntryBytes = 16 << 10;
constexpr std::size_t kHashDigits = 16;

std::uint64_t hash_text(std::string_view text) { return compute_short_hash(as_byte_view(text)); }

std::string encode_entry(const operations::LogEntry& entry) {
  const std::string body = entry.SerializeAsString();
  return format_short_hash(hash_text(body)) + body;
}

std::optional<operations::LogEntry> decode_entry(const std::string& text) {
  const std::string body = text.substr(std::min(text.size(), kHashDigits));
  operations::LogEntry entry;
  if (!text.starts_with(format_short_hash(hash_text(body))) || !entry.ParseFromString(body)) return std::nullopt;
  return entry;
}

}  // namespace

std::string CommandLog::get_key(std::uint64_t index) const { return fmt::format("{}/{:020}", directory_, index); }

Result<std::deque<std::uint64_t>> CommandLog::list_indices(RecordStore& store) const {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, store.list_entries(directory_));
  std::deque<std::uint64_t> indices;
  for (const std::string& name : names) {
    std::uint64_t index = 0;
    std::from_chars(name.data(), name.data() + name.size(), index);
    if (index > 0 && get_key(index).ends_with('/' + name)) indices.push_back(index);
  }
  return indices;
}

bool CommandLog::needs_snapshot() const { return last_index_ - snapshot_index_ >= kSnapshotInterval; }

Result<bool> CommandLog::has_last_entry(RecordStore& store) const {
  ASSIGN_OR_RETURN(const std::optional<std::string> text, store.read_record(get_key(last_index_)));
  return text && hash_text(*text) == last_hash_;
}

Result<LogUpdate> CommandLog::exchange_entries(RecordStore& store, const std::optional<operations::LogEntry>& entry) {
  // An entry that followed a lost one would hide the loss.
  ASSIGN_OR_RETURN(const bool may_append, entry&& last_index_ > 0 ? has_last_entry(store) : true);
  if (entry && may_append) {
    operations::LogEntry empty;
    empty.set_nonce(~entry->nonce());
    const std::string text = encode_entry(*entry);
    const Result<> created = store.create_record(get_key(last_index_ + 1), text);
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, created));
    if (created && text.size() > kMaxLastEntryBytes)
      std::ignore = store.create_record(get_key(last_index_ + 2), encode_entry(empty));
  }
  std::vector<std::string> texts;
  bool is_continuous = false;
  while (last_index_ > 0) {
    ASSIGN_OR_RETURN(std::optional<std::string> text, store.read_record(get_key(last_index_ + 1 + texts.size())));
    if (!text) {
      ASSIGN_OR_RETURN(is_continuous, has_last_entry(store));
      break;
    }
    texts.push_back(std::move(*text));
  }
  ASSIGN_OR_RETURN(LogUpdate update, is_continuous ? LogUpdate() : read_all_entries(store));
  if (!is_continuous) texts.clear();
  for (const std::string& text : texts) accept_entry(last_index_ + 1, text, update);
  update.has_appended = !entry || std::ranges::count(update.entries, entry->nonce(), &operations::LogEntry::nonce) > 0;
  if (!entry) std::ignore = remove_obsolete_entries(store);
  return update;
}

Result<LogUpdate> CommandLog::read_all_entries(RecordStore& store) {
  ASSIGN_OR_RETURN(std::deque<std::uint64_t> indices, list_indices(store));
  std::map<std::uint64_t, std::string> texts;
  for (bool is_snapshot = false; !is_snapshot && !indices.empty();) {
    const std::uint64_t index = indices.back();
    indices.pop_back();
    ASSIGN_OR_RETURN(std::optional<std::string> text, store.read_record(get_key(index)));
    if (!text) {  // A newer snapshot has made the entry obsolete.
      ASSIGN_OR_RETURN(indices, list_indices(store));
      if (indices.empty() || indices.back() <= index || std::ranges::count(indices, index) > 0)
        return make_error(ErrorCode::Unavailable, "{} disappeared while the log was read", get_key(index));
      texts.clear();
      continue;
    }
    const std::optional<operations::LogEntry> entry = decode_entry(*text);
    is_snapshot = entry && entry->is_snapshot();
    texts.emplace(index, std::move(*text));
  }
  *this = CommandLog(directory_);
  LogUpdate update{.is_complete = true};
  for (const auto& [index, text] : texts) accept_entry(index, text, update);
  return update;
}

void CommandLog::accept_entry(std::uint64_t index, const std::string& text, LogUpdate& update) {
  last_index_ = index;
  last_hash_ = hash_text(text);
  std::optional<operations::LogEntry> entry = decode_entry(text);
  if (!entry)
    return update.errors.push_back(
        {ErrorCode::Corrupt, fmt::format("skipped the damaged record {} of the catalog", get_key(index))});
  if (entry->is_snapshot()) {
    snapshot_index_ = index;
    obsolete_indices_.reset();
  }
  update.entries.push_back(std::move(*entry));
  update.indices.push_back(index);
}

Result<> CommandLog::remove_obsolete_entries(RecordStore& store) {
  if (snapshot_index_ == 0) return {};
  if (!obsolete_indices_) {
    ASSIGN_OR_RETURN(obsolete_indices_, list_indices(store));
    std::erase_if(*obsolete_indices_, [&](std::uint64_t index) { return index >= snapshot_index_; });
  }
  for (std::size_t count = 0; count < kMaxRemovalsPerCall && !obsolete_indices_->empty(); ++count) {
    RETURN_IF_ERROR(store.remove_record(get_key(obsolete_indices_->front())));
    obsolete_indices_->pop_front();
  }
  return {};
}

}  // namespace crossflow
