#include "satellite/service/upload_journal.hpp"

#include <tuple>

#include "base/core/field_parser.hpp"

namespace crossflow {
namespace {

/// Bounds the records that accumulate without a path to the ground.
constexpr std::size_t kMaxEndedUploadCount = 1024;

}  // namespace

UploadJournal::UploadJournal(FileSystem& file_system, const std::string& state_directory, Executor& executor)
    : file_system_(file_system), directory_(state_directory + "/open-uploads"), executor_(executor) {
  for (std::string_view name : file_system.list_directory(directory_).value_or(std::vector<std::string>())) {
    const std::string& path = ended_paths_.emplace_back(fmt::format("{}/{}", directory_, name));
    const Bytes text = read_whole_file(file_system, path).value_or(Bytes());
    std::string_view fields = as_string_view(text);
    const TransferKey key{std::string(take_field(fields, '/')), std::string(fields)};
    if (std::uint64_t upload_id = 0; take_number(name, '.', upload_id) && validate_file_key(key))
      interrupted_uploads_[upload_id] = key;
  }
}

void UploadJournal::add_upload(const TransferKey& key, std::uint64_t upload_id) const {
  if (file_system_.has_path(directory_) == false) std::ignore = create_durable_directory(file_system_, directory_);
  std::ignore = replace_file(file_system_, get_path(upload_id), as_byte_view(key.tenant + "/" + key.file_id));
}

void UploadJournal::end_upload(std::uint64_t upload_id) {
  if (upload_id != 0) ended_paths_.push_back(get_path(upload_id));
}

void UploadJournal::poll(Sender& sender, TimePoint now) {
  for (const auto& [upload_id, key] : std::exchange(interrupted_uploads_, {}))
    sender.end_interrupted_upload(key, upload_id, now);
  if (ended_paths_.size() <= (sender.has_unsent_aborts() ? kMaxEndedUploadCount : 0)) return;
  executor_.submit_work(
      [this, paths = std::exchange(ended_paths_, {})] {
        for (const std::string& path : paths) std::ignore = file_system_.remove_path(path);
        return true;
      },
      [](bool /*result*/, TimePoint /*now*/) {});
}

std::string UploadJournal::get_path(std::uint64_t upload_id) const {
  return fmt::format("{}/{}", directory_, upload_id);
}

}  // namespace crossflow
