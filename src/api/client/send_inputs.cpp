#include "api/client/send_inputs.hpp"

#include <algorithm>
#include <filesystem>
#include <set>

#include "api/common/guarded_file.hpp"
#include "api/common/protected_files.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

void add_error(SendInputs& inputs, const fs::path& path, std::string_view reason) {
  inputs.errors.push_back({ErrorCode::InvalidArgument, fmt::format("cannot send {}: {}", path.string(), reason)});
}

void add_file(SendInputs& inputs, const fs::path& path, const std::string& name) {
  std::error_code error;
  const std::uint64_t size = fs::file_size(path, error);
  // An interrupted `--move` may not have submitted the file.
  inputs.files.push_back({path, find_path_before_removal(name).value_or(name), error ? 0 : size});
}

void add_directory(SendInputs& inputs, const fs::path& directory, const fs::path& name_prefix) {
  if (const Result<> checked = check_ordinary_directory(directory); !checked)
    return add_error(inputs, directory, checked.error().message);
  std::error_code error;
  std::vector<fs::directory_entry> entries;
  for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error))
    entries.push_back(*entry);
  if (error) add_error(inputs, directory, error.message());
  if (!error && entries.empty()) inputs.empty_directories.push_back(directory);
  std::ranges::sort(entries);
  for (const fs::directory_entry& entry : entries) {
    const fs::path name = name_prefix / entry.path().filename();
    if (is_deleted_file(name.native())) {
      inputs.deleted_files.push_back(entry.path());
    } else if (entry.is_symlink(error)) {
      add_error(inputs, entry, "symbolic links inside a directory are not followed");
    } else if (entry.is_directory(error)) {
      add_directory(inputs, entry, name);
    } else if (entry.is_regular_file(error)) {
      add_file(inputs, entry, name);
    } else {
      add_error(inputs, entry, "it is not a regular file");
    }
  }
}

}  // namespace

SendInputs expand_send_paths(const std::vector<std::string>& paths) {
  SendInputs inputs;
  for (const std::string& text : paths) {
    const fs::path path = text;
    std::error_code error;
    if (text == kStandardInputPath) {
      inputs.files.push_back({.path = text, .is_named = true});
    } else if (fs::is_directory(path, error)) {
      const fs::path name = (path / "").parent_path().filename();
      add_directory(inputs, path, name == "." || name == ".." ? fs::path() : name);
    } else if (error) {
      add_error(inputs, path, error.message());
    } else {
      add_file(inputs, path, path.filename());
      inputs.files.back().is_named = true;
    }
  }
  std::set<std::pair<std::optional<FileIdentity>, std::string>> seen_entries;
  std::erase_if(inputs.files, [&](const SendInput& input) {
    const fs::path path = input.path;
    const auto directory =
        input.path == kStandardInputPath ? std::nullopt : find_file_identity(path.parent_path() / ".");
    return !seen_entries.emplace(directory, path.filename()).second;
  });
  return inputs;
}

}  // namespace crossflow
