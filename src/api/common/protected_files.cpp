#include "api/common/protected_files.hpp"

#include <fcntl.h>

#include <cctype>
#include <fstream>
#include <regex>
#include <sstream>

#include "base/file_system/path_attributes.hpp"
#include "satellite/spool/spool_identity.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

/// A key with its certificates, or a configuration without many contacts, is much smaller.
constexpr std::size_t kMaxInspectedBytes = 64 << 10;
constexpr Duration kCacheLifetime = 1s;
/// File timestamps lag the clock by up to a scheduler tick.
constexpr Duration kTimestampResolution = 20ms;
/// The highest ID that `adduser --system` and `useradd --system` assign by default.
constexpr uid_t kMaxSystemUserId = 999;

/// Returns nothing for a large or binary file.
std::string read_small_text(const FileReader& file) {
  const struct stat status = file.read_status();
  if (!S_ISREG(status.st_mode) || std::cmp_greater(status.st_size, kMaxInspectedBytes)) return {};
  std::string text(static_cast<std::size_t>(status.st_size), '\0');
  if (pread(file.get_descriptor(), text.data(), text.size(), 0) < 0 || text.find('\0') != std::string::npos) return {};
  return text;
}

/// Matches a whole value, in lower case and without spaces, that only refers to a secret or stands in for one.
bool is_secret_reference(const std::string& value) {
  constexpr std::size_t kMaxReferenceBytes = 200;  // std::regex needs stack space for each character.
  static const std::regex pattern(R"((\w[\w.]*\[(\w+|"\w+"|'\w+')\][,)])"             // keys["name"],
                                  R"(|os\.environ\[["']\w+["']\])"                    // os.environ["NAME"]
                                  R"(|(\w[\w.]*\.get|(os\.)?getenv)\(["']\w+["']\))"  // getenv("NAME")
                                  R"(|[\w.]*secret_?(access_?)?key[,)])"              // secret_key,
                                  R"(|"?\$\{(\w+|\{[\w.]+\})\}"?|"\$\w+")"            // ${NAME}
                                  R"(|""|''|"?<?(redacted|\*+)>?"?)[,);]*)");
  return value.size() <= kMaxReferenceBytes && std::regex_match(value, pattern);
}

/// Recognizes an environment file, a shell script, a shared credentials file and the JSON of a credential process.
bool has_s3_secret(std::string line) {
  std::erase_if(line, [](unsigned char character) { return std::isspace(character) != 0; });
  std::ranges::transform(line, line.begin(), [](unsigned char character) { return std::tolower(character); });
  if (line.starts_with("exportaws_secret_access_key=")) line.erase(0, std::string_view("export").size());
  for (const std::string_view name : {"aws_secret_access_key=", "aws_secret_access_key:"}) {
    if (line.starts_with(name) && !is_secret_reference(line.substr(name.size()))) return true;
  }
  constexpr std::string_view kMember = R"("secretaccesskey":")";
  for (std::size_t offset = line.find(kMember); offset != std::string::npos; offset = line.find(kMember, offset + 1)) {
    const std::size_t quote_offset = offset + kMember.size() - 1;
    if (!is_secret_reference(line.substr(quote_offset, line.find('"', quote_offset + 1) - quote_offset + 1)))
      return true;
  }
  return false;
}

bool has_secret(const std::string& text) {
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("\xEF\xBB\xBF")) line.erase(0, 3);  // A byte order mark.
    if (has_s3_secret(line) || (line.starts_with("-----BEGIN ") && line.find("PRIVATE KEY-----") != std::string::npos))
      return true;
  }
  return false;
}

bool is_configuration(const std::string& text, const fs::path& directory) {
  const auto contains = [&](std::string_view part) { return text.find(part) != std::string::npos; };
  if (contains("state_directory") && contains("ca_certificate") && contains("private_key")) return true;
  return contains("-----BEGIN CERTIFICATE-----") &&
         (find_file_identity(directory / "ca.crt") || find_file_identity(directory.parent_path() / "ca.key"));
}

bool has_state_lock(const fs::path& directory) {
  if (std::error_code error; !fs::is_regular_file(directory / kStateLockName, error)) return false;
  const Result<FileReader> lock = FileReader::open(directory / kStateLockName, O_NONBLOCK);
  return lock && read_small_text(*lock) == kStateLockSignature;
}

bool has_spool_identity(const fs::path& directory) {
  return find_file_identity(directory / "spool.db") ||
         !list_spool_ids(get_posix_file_system(), directory).value_or(std::vector<std::uint64_t>()).empty();
}

}  // namespace

Result<> check_ordinary_directory(const fs::path& directory) {
  const auto has_entry = [&](const char* name) { return find_file_identity(directory / name).has_value(); };
  const auto refuse = [&](const char* kind) {
    return make_error(ErrorCode::InvalidArgument, "it belongs to the {} {}", kind, directory.string());
  };
  if (has_state_lock(directory)) return refuse("state directory");
  if (has_entry("content") && has_entry("lock") && has_spool_identity(directory)) return refuse("spool");
  if (has_entry(".crossflow/format") || has_entry(".crossflow/ledger")) return refuse("delivery store");
  return {};
}

Result<> ProtectedFiles::check_sendable(const FileReader& file) {
  const struct stat status = file.read_status();
  if (!S_ISREG(status.st_mode)) return {};
  if (has_secret(read_small_text(file)))
    return make_error(ErrorCode::InvalidArgument, "it holds a private key or an S3 secret");

  const fs::path path = file.resolve_path();
  const std::scoped_lock lock(mutex_);
  if (const TimePoint now = TimePoint::clock::now(); now >= cache_expiry_) {
    cache_expiry_ = now + kCacheLifetime;
    std::ifstream mount_information("/proc/self/mountinfo");
    mounts_ = MountTable(mount_information);
    ordinary_directories_.clear();
  }
  for (const fs::path& alias : mounts_.list_aliases(path)) {
    if (alias == path || find_file_identity(alias) == FileIdentity::from_status(status))
      RETURN_IF_ERROR(check_ancestors(alias));
  }
  if (status.st_nlink > 1 && has_link_in_state_directory(status))
    return make_error(ErrorCode::InvalidArgument, "it is a hard link to a file of the node's state directory");
  if (status.st_nlink > 1 && has_store_mark(file.get_descriptor()))
    return make_error(ErrorCode::InvalidArgument, "it is a hard link to a file of a delivery store");
  if (status.st_nlink > 1 && is_service_account(status.st_uid)) {
    return make_error(ErrorCode::InvalidArgument,
                      "it has several hard links and belongs to the node's user (ID {}), so it can be a file of a "
                      "spool or store; send a copy",
                      status.st_uid);
  }
  return {};
}

Result<> ProtectedFiles::check_ordinary_file(const FileReader& file) {
  RETURN_IF_ERROR(check_sendable(file));
  if (is_node_path(FileIdentity::from_status(file.read_status())) ||
      is_configuration(read_small_text(file), fs::path(file.resolve_path()).parent_path()))
    return make_error(ErrorCode::InvalidArgument, "it is a node's configuration or certificate");
  return {};
}

bool ProtectedFiles::is_node_path(const std::optional<FileIdentity>& identity) const {
  return identity && std::ranges::any_of(node_paths_,
                                         [&](const std::string& path) { return find_file_identity(path) == identity; });
}

bool ProtectedFiles::is_service_account(uid_t user_id) const {
  // Root and login users also own ordinary files, so their ownership proves nothing.
  if (user_id == 0 || user_id > kMaxSystemUserId) return false;
  return std::ranges::any_of(node_paths_, [&](const std::string& path) {
    struct stat status{};
    return stat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && status.st_uid == user_id;
  });
}

Result<> ProtectedFiles::check_ancestors(const fs::path& path) {
  for (fs::path directory = path.parent_path(); !ordinary_directories_.contains(directory);
       directory = directory.parent_path()) {
    RETURN_IF_ERROR(check_ordinary_directory(directory));
    if (is_node_path(find_file_identity(directory)))
      return make_error(ErrorCode::InvalidArgument, "it belongs to the node's directory {}", directory.string());
    if (!directory.has_relative_path()) break;
  }
  ordinary_directories_.insert(path.parent_path());
  return {};
}

bool ProtectedFiles::has_link_in_state_directory(const struct stat& status) {
  // Adding a link sets the change time, so a scan that started later has seen all of the file's links.
  if (link_scan_time_ < WallTime(to_duration(status.st_ctim)) + kTimestampResolution) {
    link_scan_time_ = WallTime::clock::now();
    linked_state_files_.clear();
    for (const std::string& root : node_paths_) {
      std::error_code error;
      for (fs::recursive_directory_iterator entry(root, fs::directory_options::skip_permission_denied, error), end;
           entry != end; entry.increment(error)) {
        if (struct stat other{};
            lstat(entry->path().c_str(), &other) == 0 && S_ISREG(other.st_mode) && other.st_nlink > 1)
          linked_state_files_.insert(FileIdentity::from_status(other));
      }
    }
  }
  return linked_state_files_.contains(FileIdentity::from_status(status));
}

}  // namespace crossflow
