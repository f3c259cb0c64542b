#include "transfer/source/admission_queue.hpp"

namespace crossflow {
namespace {

/// Clients and watches retry every second.
constexpr Duration kRetryTimeout = 3s;
constexpr std::size_t kMaxWaitingFilesPerTenant = 256;

}  // namespace

Result<std::unique_ptr<SpoolWriter>> AdmissionQueue::admit_file(const SubmitRequest& request, ImportableFile* source,
                                                                WallTime now) {
  std::unique_lock lock(mutex_);
  auto& waiting_files = refusals_[request.tenant];
  std::erase_if(waiting_files,
                [&](const auto& entry) { return std::chrono::abs(now - entry.second.time) > kRetryTimeout; });
  const Priority waiting_priority = waiting_files.empty() ? Priority::Bulk : waiting_files.begin()->first.first;
  lock.unlock();

  // A file that can never fit must not stop its tenant, so the others wait only while the tenant has files to send.
  Result<std::unique_ptr<SpoolWriter>> writer =
      waiting_priority > request.priority && spool_.has_active_files(request.tenant)
          ? make_error(ErrorCode::NoSpace,
                       R"(the spool is full, and a file of tenant "{}" with priority {} is waiting)", request.tenant,
                       to_string(waiting_priority))
          : spool_.create_writer(request.tenant, request.size, source, request.file_id.value_or(""),
                                 {static_cast<std::uint8_t>(request.priority), now});

  const WaitingFile file{request.priority, request.name};
  lock.lock();
  waiting_files.erase(file);
  if (!writer && writer.error().code == ErrorCode::NoSpace) waiting_files.emplace(file, Refusal{now, request.file_id});
  if (waiting_files.size() > kMaxWaitingFilesPerTenant) waiting_files.erase(std::prev(waiting_files.end()));
  return writer;
}

void AdmissionQueue::handle_accepted(const FileKey& key) {
  const std::lock_guard lock(mutex_);
  std::erase_if(refusals_[key.tenant], [&](const auto& entry) { return entry.second.file_id == key.file_id; });
}

}  // namespace crossflow
