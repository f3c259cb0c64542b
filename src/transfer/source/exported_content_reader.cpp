#include "transfer/source/exported_content_reader.hpp"

namespace crossflow {

ExportedContentReader::ExportedContentReader(Spool& spool, const SpoolRecord& record,
                                             std::function<Result<>()> check_continuation)
    : spool_(spool),
      record_(record),
      reader_(record.size,
              [this, check = std::move(check_continuation)](std::uint64_t offset, MutableByteView buffer) -> Result<> {
                RETURN_IF_ERROR(check());
                return spool_.read_content(record_.handle, offset, {&buffer, 1});
              }) {}

Result<std::size_t> ExportedContentReader::read_bytes(MutableByteView buffer) {
  ASSIGN_OR_RETURN(const std::size_t byte_count, reader_.read_bytes(buffer));
  if (byte_count == 0) RETURN_IF_ERROR(check_not_deleted());
  exported_bytes_ += byte_count;
  return byte_count;
}

std::string ExportedContentReader::describe_losses() const {
  if (reader_.get_unreadable_bytes() == 0 && exported_bytes_ == record_.size) return {};
  return fmt::format("of {} bytes, {} are unreadable and were replaced by zeros, and the last {} are missing",
                     record_.size, reader_.get_unreadable_bytes(), record_.size - exported_bytes_);
}

/// Deleted content reads as absent or as zeros, which must not pass for damage.
Result<> ExportedContentReader::check_not_deleted() {
  ASSIGN_OR_RETURN(const std::optional<SpoolRecord> current, spool_.find_record(record_.key));
  if (current && current->handle == record_.handle && !is_final(current->status.state) && !current->status.is_discarded)
    return {};
  return make_error(ErrorCode::Conflict, "the copy of transfer {}/{} was deleted during its export", record_.key.tenant,
                    record_.key.file_id);
}

}  // namespace crossflow
