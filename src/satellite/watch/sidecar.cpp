#include "satellite/watch/sidecar.hpp"

#include <cmath>
#include <nlohmann/json.hpp>

#include "api/common/guarded_file.hpp"
#include "base/text/text_file.hpp"
#include "daemon/runtime/log.hpp"
#include "satellite/watch/entry_rules.hpp"
#include "satellite/watch/sent_files.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxSidecarBytes = 64 << 10;

Result<Json> parse_object(const std::string& text) {
  std::vector<std::set<std::string>> keys;  // Of each open object.
  std::optional<std::string> repeated_key;
  const auto check_key = [&](int /*depth*/, Json::parse_event_t event, const Json& value) {
    if (event == Json::parse_event_t::object_start) keys.emplace_back();
    if (event == Json::parse_event_t::object_end) keys.pop_back();
    if (event == Json::parse_event_t::key && !keys.back().insert(value).second) repeated_key = value;
    return true;
  };
  try {
    Json object = Json::parse(text, check_key, /*allow_exceptions=*/true, /*ignore_comments=*/true);
    if (repeated_key) return make_error(ErrorCode::InvalidArgument, "it has the key {:?} twice", *repeated_key);
    if (object.is_object()) return object;
    return make_error(ErrorCode::InvalidArgument, "it is a JSON {}, expected an object", object.type_name());
  } catch (const Json::exception& error) {
    const std::string_view message = error.what();
    return make_error(ErrorCode::InvalidArgument, "{}",
                      message.substr(message.find(' ') + 1));  // Omits the error's ID.
  }
}

Result<std::string> get_text(const std::string& key, const Json& value) {
  if (value.is_string()) return value.get<std::string>();
  if (value.is_number_float() && value == std::trunc(value.get<double>())) {
    const double number = value;
    constexpr double kMaxExactInteger = 1ULL << 53;
    if (std::abs(number) <= kMaxExactInteger) return std::to_string(static_cast<std::int64_t>(number));
    return make_error(ErrorCode::InvalidArgument, "{:?} is too large for an exact number; write it in quotes", key);
  }
  if (value.is_number() || value.is_boolean()) return value.dump();
  return make_error(ErrorCode::InvalidArgument, "{:?} is a JSON {}, expected a string, a number or a boolean", key,
                    value.type_name());
}

Result<Sidecar> parse_sidecar(const std::string& text) {
  ASSIGN_OR_RETURN(const Json object, parse_object(text));
  Sidecar sidecar;
  for (const auto& [key, value] : object.items()) {
    if (key == "metadata" && value.is_object()) {
      for (const auto& [name, item] : value.items()) {
        if (name.starts_with("crossflow."))
          return make_error(ErrorCode::InvalidArgument, "the metadata key {:?} is reserved", name);
        if (item.is_null()) continue;
        ASSIGN_OR_RETURN(sidecar.metadata[name], get_text(name, item));
      }
    } else if (key == "priority") {
      ASSIGN_OR_RETURN(sidecar.priority, get_text(key, value).and_then(parse_priority));
    } else if (key == "evictable" && value.is_boolean()) {
      sidecar.is_evictable = value.get<bool>();
    } else if (key == "expire") {
      ASSIGN_OR_RETURN(sidecar.expiry, get_text(key, value).and_then(parse_expiry));
    } else if (key == "product" || key == "product_file_count") {
      ASSIGN_OR_RETURN(sidecar.metadata[key == "product" ? kProductIdKey : kProductFileCountKey], get_text(key, value));
    } else {
      return make_error(ErrorCode::InvalidArgument,
                        "it has the key {:?}; expected priority, expire, product, product_file_count, a boolean named "
                        "evictable, or an object named metadata",
                        key);
    }
  }
  return sidecar;
}

/// Unlike a fingerprint, it outlasts the rename of an interrupted removal.
Digest compute_write_key(std::string_view name, const FileVersion& version) {
  return compute_sha256(as_byte_view(fmt::format("{} {} {}", version.size, version.modification_time.count(), name)));
}

Bytes encode_claim(const WatchedFile& file, const Digest& content_hash) {
  Bytes claim = to_bytes(compute_write_key(file.name, FileVersion::from_status(file.status)));
  std::ranges::copy(content_hash, std::back_inserter(claim));
  return claim;
}

Result<Sidecar> read_sidecar(const WatchSettings& settings, const std::string& name) {
  const std::string sidecar_name = name + settings.sidecar_suffix;
  const auto read_contents = [&]() -> Result<Sidecar> {
    ASSIGN_OR_RETURN(const FileReader reader, open_watched_file(settings, sidecar_name));
    const std::optional<FileVersion> version = reader.get_version();
    if (!version || version->size > kMaxSidecarBytes)
      return make_error(ErrorCode::InvalidArgument, "expected a regular file of at most {} bytes", kMaxSidecarBytes);
    ASSIGN_OR_RETURN(
        Sidecar sidecar,
        read_text_file(get_descriptor_path(reader.get_descriptor()), kMaxSidecarBytes).and_then(parse_sidecar));
    sidecar.version = *version;
    return sidecar;
  };
  if (!read_entry_status(settings, sidecar_name))
    return make_error(ErrorCode::NotFound, "it waits for its sidecar {:?}", sidecar_name);
  return read_contents().map_error([&](const Error& error) {
    return Error{error.code, fmt::format("its sidecar {:?} is invalid: {}", sidecar_name, error.message)};
  });
}

}  // namespace

std::optional<std::string> find_sidecar_target(const WatchSettings& settings, std::string_view name) {
  const std::string& suffix = settings.sidecar_suffix;
  if (suffix.empty() || !name.ends_with(suffix) || find_path_before_removal(name)) return std::nullopt;
  name.remove_suffix(suffix.size());
  const std::string_view component = get_last_component(name);
  return component.empty() || component == "." || component == ".." ? std::nullopt : std::optional<std::string>(name);
}

std::string describe_used_sidecar(const WatchSettings& settings, const std::string& name) {
  return fmt::format("its sidecar {:?} has described an earlier file; write or touch that sidecar",
                     name + settings.sidecar_suffix);
}

bool remove_sidecar(const WatchSettings& settings, const WatchedFile& file) {
  Result<FileReader> reader = open_watched_file(settings, file.name + settings.sidecar_suffix);
  if (!reader || !file.sidecar || reader->get_version() != file.sidecar->version) return false;
  const Result<> removed = GuardedFile(*reader, [] { return WriterState::Absent; }).remove_file();
  if (!removed) log_event(LogLevel::Warning, "watch_sidecar_kept", {{"error", removed.error().message}});
  return removed.has_value();
}

Result<Sidecar> SidecarClaims::read_unused_sidecar(const WatchSettings& settings, const WatchedFile& file) {
  ASSIGN_OR_RETURN(Sidecar sidecar, read_sidecar(settings, file.name));
  const Bytes* const claim = index_.mark_fingerprint(compute_write_key(file.name, sidecar.version));
  if (claim == nullptr || *claim == Bytes(kClaimBytes) || unaccepted_names_.contains(file.name)) return sidecar;
  sidecar.content_hash = to_digest(ByteView(*claim).last(sizeof(Digest))).value_or(Digest{});
  const bool has_same_version = *claim == encode_claim(file, *sidecar.content_hash);
  if (has_same_version) return sidecar;
  return make_error(ErrorCode::Conflict, "{}", describe_used_sidecar(settings, file.name));
}

void SidecarClaims::start_submission(const WatchedFile& file) {
  if (!file.sidecar || file.sidecar->content_hash || !file.content_hash) return;
  unaccepted_names_.insert(file.name);
  log_index_error(index_.add_fingerprint(compute_write_key(file.name, file.sidecar->version),
                                         encode_claim(file, *file.content_hash)));
}

void SidecarClaims::end_submission(const WatchedFile& file) {
  if (!file.sidecar || !file.sidecar->is_used) return;
  start_submission(file);  // A skipped file has no claim yet.
  unaccepted_names_.erase(file.name);
  // The next sidecar can be a copy with the same modification time.
  if (file.sidecar->is_removed)
    log_index_error(index_.add_fingerprint(compute_write_key(file.name, file.sidecar->version), Bytes(kClaimBytes)));
}

void SidecarClaims::mark_claim(const std::string& name, const struct stat& sidecar_status) {
  index_.mark_fingerprint(compute_write_key(name, FileVersion::from_status(sidecar_status)));
}

void SidecarClaims::sweep_claims(const WatchSettings& settings) {
  log_index_error(index_.sweep_fingerprints());
  std::erase_if(unaccepted_names_,
                [&](const std::string& name) { return !read_entry_status(settings, name + settings.sidecar_suffix); });
}

}  // namespace crossflow
