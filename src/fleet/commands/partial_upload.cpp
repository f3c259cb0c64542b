#include "fleet/commands/partial_upload.hpp"

#include "base/core/arithmetic.hpp"
#include "base/file_system/file_hash.hpp"
#include "fleet/commands/signed_command.hpp"
#include "fleet/documents/signed_document.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kPartialPrefix = ".crossflow-upload.";

std::string get_partial_name(std::uint64_t partial_id) { return fmt::format("{}{:016x}", kPartialPrefix, partial_id); }

}  // namespace

std::uint64_t get_partial_id(const commands::UploadFile& upload) {
  return compute_short_hash(as_byte_view(upload.sha256() + upload.name()));
}

void recover_uploads(FileSystem& file_system, const std::string& directory, commands::Journal& journal) {
  for (commands::Journal::Entry& entry : *journal.mutable_entries()) {
    if (entry.committed_path().empty()) continue;
    const Result<bool> has_partial_file = file_system.sync_directory(directory).and_then(
        [&] { return file_system.has_path(directory + '/' + get_partial_name(entry.partial_id())); });
    if (!has_partial_file) {
      *entry.mutable_outcome() = to_outcome(
          make_error(ErrorCode::Io, "the upload may have been published: {}", has_partial_file.error().message));
    } else if (!*has_partial_file) {
      *entry.mutable_outcome() = to_outcome(entry.committed_path());
    }
    entry.clear_committed_path();
  }
}

Result<> remove_partial_files(FileSystem& file_system, const std::string& directory,
                              std::span<const std::uint64_t> kept_ids) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(directory));
  for (const std::string& name : names) {
    if (name.starts_with(kPartialPrefix) && std::ranges::count(kept_ids, name, get_partial_name) == 0)
      RETURN_IF_ERROR(file_system.remove_path(directory + '/' + name));
  }
  return {};
}

PartialUpload::PartialUpload(FileSystem& file_system, const std::string& directory, commands::UploadFile upload)
    : file_system_(file_system), upload_(std::move(upload)), path_(directory + '/' + upload_.name()) {}

Result<std::uint64_t> PartialUpload::open_file(std::shared_ptr<const std::string> pinned_directory) {
  directory_ = std::move(pinned_directory);
  partial_path_ = *directory_ + '/' + get_partial_name(get_partial_id(upload_));
  ASSIGN_OR_RETURN(const bool is_present, check_destination());
  if (is_present) return upload_.size();
  ASSIGN_OR_RETURN(file_, file_system_.open_file(partial_path_, OpenMode::Create));
  ASSIGN_OR_RETURN(const std::uint64_t size, file_->get_size());
  ASSIGN_OR_RETURN(const std::uint64_t available_bytes, file_system_.get_available_bytes(*directory_));
  if (size + available_bytes < upload_.size()) {
    return make_error(ErrorCode::NoSpace, "the volume of {} has {} free bytes, but the upload has {}", path_,
                      available_bytes, upload_.size());
  }
  // The last append may have crossed a multiple of the sync interval without its sync.
  const std::uint64_t interval_count = std::min(size, upload_.size()) / kMaxAppendBytes;
  const std::uint64_t offset = subtract_saturating(interval_count, std::uint64_t{1}) * kMaxAppendBytes;
  RETURN_IF_ERROR(file_->set_size(offset));
  RETURN_IF_ERROR(file_system_.sync_directory(*directory_));
  return offset;
}

Result<> PartialUpload::append_bytes(std::uint64_t offset, ByteView contents) {
  CROSSFLOW_CHECK(contents.size() <= kMaxAppendBytes);
  RETURN_IF_ERROR(file_->write_bytes(offset, contents));
  return offset % kMaxAppendBytes + contents.size() >= kMaxAppendBytes ? file_->sync_data() : Result<>();
}

Result<> PartialUpload::verify_file() {
  if (!file_) return {};
  RETURN_IF_ERROR(file_->allow_all_readers());
  RETURN_IF_ERROR(file_->sync_data());
  ASSIGN_OR_RETURN(const bool is_valid, has_signed_contents(*file_));
  if (is_valid) return {};
  return make_error(ErrorCode::Corrupt, "the received contents do not have the signed SHA-256");
}

Result<bool> PartialUpload::publish_file() {
  if (file_) {
    const std::string path = *directory_ + '/' + upload_.name();
    RETURN_IF_ERROR(upload_.may_replace() ? file_system_.rename_path(partial_path_, path)
                                          : file_system_.rename_exclusively(partial_path_, path));
    file_.reset();
  }
  return ignore_error(ErrorCode::Unavailable, file_system_.sync_directory(*directory_)).has_value();
}

Result<bool> PartialUpload::has_signed_contents(File& file) const {
  ASSIGN_OR_RETURN(const std::uint64_t size, file.get_size());
  if (size != upload_.size()) return false;
  ASSIGN_OR_RETURN(const Digest digest, compute_file_sha256(file, 0, size));
  return as_string_view(digest) == upload_.sha256();
}

Result<bool> PartialUpload::check_destination() const {
  const Result<std::unique_ptr<File>> existing = file_system_.open_untrusted_file(*directory_, upload_.name());
  if (!existing && existing.error().code == ErrorCode::NotFound) return false;
  RETURN_IF_ERROR(existing);
  ASSIGN_OR_RETURN(const bool is_equal, has_signed_contents(**existing));
  if (is_equal || upload_.may_replace()) return is_equal;
  return make_error(ErrorCode::AlreadyExists, "{} exists with other contents; add --replace", path_);
}

}  // namespace crossflow
