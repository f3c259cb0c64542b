#include "base/file_system/atomic_file_writer.hpp"

namespace crossflow {

Result<AtomicFileWriter> AtomicFileWriter::create(FileSystem& file_system, std::string temporary_path, OpenMode mode) {
  ASSIGN_OR_RETURN(auto file, file_system.open_file(temporary_path, mode));
  AtomicFileWriter writer(file_system, std::move(temporary_path), std::move(file));
  if (mode != OpenMode::CreateExclusive) RETURN_IF_ERROR(writer.file_->set_size(0));
  return writer;
}

AtomicFileWriter::~AtomicFileWriter() {
  if (file_) std::ignore = file_system_.remove_path(temporary_path_);
}

Result<> AtomicFileWriter::append_bytes(ByteView bytes) {
  RETURN_IF_ERROR(file_->write_bytes(size_, bytes));
  size_ += bytes.size();
  return {};
}

Result<> AtomicFileWriter::commit_file(const std::string& path) && {
  RETURN_IF_ERROR(file_->sync_data());
  RETURN_IF_ERROR(file_system_.rename_path(temporary_path_, path));
  file_.reset();
  return file_system_.sync_directory(get_parent_path(path));
}

Result<std::string> AtomicFileWriter::release_file() && {
  RETURN_IF_ERROR(file_->sync_data());
  file_.reset();
  return std::move(temporary_path_);
}

}  // namespace crossflow
