#include "satellite/service/transfer_service.hpp"

#include <fcntl.h>

#include <charconv>

#include "api/common/file_reader.hpp"
#include "base/crypto/secure_random.hpp"
#include "daemon/runtime/log.hpp"
#include "node/satellite/satellite_node.hpp"
#include "satellite/service/upload_journal.hpp"
#include "transfer/source/exported_content_reader.hpp"
#include "transfer/source/file_upload.hpp"
#include "transfer/source/record_status.hpp"

namespace crossflow {
namespace {

void log_final_state(const TransferStatus& status) {
  const std::string event = fmt::format("transfer_{}", to_string(status.state));
  const LogField tenant("tenant", status.key.tenant);
  const LogField file_id("file_id", status.key.file_id);
  if (status.state == TransferState::Conflict || status.state == TransferState::Failed) {
    log_event(LogLevel::Error, event, {tenant, file_id, {"name", status.name}, {"reason", status.failure_reason}});
  } else {
    log_event(LogLevel::Info, event, {tenant, file_id, {"name", status.name}, {"bytes", status.size}});
  }
}

tl::unexpected<Error> make_not_found_error(const TransferKey& key) {
  return make_error(ErrorCode::NotFound, R"(tenant "{}" has no transfer "{}" on this node)", key.tenant, key.file_id);
}

Result<> check_running(const TaskQueue& tasks) {
  return tasks.is_closed() ? make_error(ErrorCode::Unavailable, "the node is shutting down") : Result<>();
}

/// Withholds the last bytes unless all have the record's SHA-256.
class SpooledContentReader final : public ContentReader {
 public:
  SpooledContentReader(Spool& spool, const SpoolRecord& record, const TaskQueue& tasks)
      : spool_(spool), record_(record), tasks_(tasks) {}

  Result<std::size_t> read_bytes(MutableByteView buffer) override {
    buffer = buffer.first(std::min<std::uint64_t>(buffer.size(), record_.size - offset_));
    if (buffer.empty()) return 0;
    RETURN_IF_ERROR(check_running(tasks_));
    RETURN_IF_ERROR(spool_.read_content(record_.handle, offset_, {&buffer, 1}));
    hash_.update(buffer);
    offset_ += buffer.size();
    if (offset_ == record_.size && hash_.finish() != record_.sha256)
      return make_error(ErrorCode::Corrupt, "the spooled copy no longer has the SHA-256 {}", to_hex(record_.sha256));
    return buffer.size();
  }

 private:
  Spool& spool_;
  const SpoolRecord& record_;
  const TaskQueue& tasks_;
  std::uint64_t offset_ = 0;
  Sha256 hash_;
};

/// The delivery would not count a file with other values as a member, so its product would never complete.
Result<> validate_product_metadata(const FileMetadata& metadata) {
  if (!metadata.contains(kProductIdKey) && !metadata.contains(kProductFileCountKey)) return {};
  if (!metadata.contains(kProductIdKey) || !metadata.contains(kProductFileCountKey)) {
    return make_error(ErrorCode::InvalidArgument, "a product needs both the metadata {} and {}", kProductIdKey,
                      kProductFileCountKey);
  }
  if (const Result<> result = validate_file_id(metadata.at(kProductIdKey)); !result) {
    return make_error(ErrorCode::InvalidArgument, "the metadata {} must follow the rules of a file ID: {}",
                      kProductIdKey, result.error().message);
  }
  const std::string& text = metadata.at(kProductFileCountKey);
  std::uint64_t file_count = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), file_count).ptr == text.data() + text.size() &&
      file_count > 0)
    return {};
  return make_error(ErrorCode::InvalidArgument, "the metadata {} is \"{}\"; expected a positive integer",
                    kProductFileCountKey, text);
}

/// If the replaced member is itself a replacement, and is never released, only the name shows the ground which member
/// both stand for. A repetition is exempt, because an earlier version can have accepted it.
Result<> check_replacement_name(Spool& spool, const SubmitRequest& request) {
  if (!request.metadata.contains(kProductIdKey) || !request.metadata.contains(kReplacedIdKey)) return {};
  const std::string file_id = request.file_id.value_or("");
  const std::string& name = request.name.empty() ? file_id : request.name;
  ASSIGN_OR_RETURN(const auto member, spool.find_record({request.tenant, request.metadata.at(kReplacedIdKey)}));
  if (!member || member->product.id != request.metadata.at(kProductIdKey) || member->name == name) return {};
  ASSIGN_OR_RETURN(const auto repeated, spool.find_record({request.tenant, file_id}));
  if (repeated || member->status.state == SpoolState::Acknowledged) return {};
  return make_error(ErrorCode::InvalidArgument,
                    "name is '{}'; expected '{}', the name of the undelivered member that it replaces", name,
                    member->name);
}

/// Leaves `metadata` unchanged if a failed transfer has lost its manifest.
Result<> load_metadata(Spool& spool, const SpoolRecord& record, FileMetadata& metadata) {
  Result<Manifest> manifest = load_spooled_manifest(spool, record);
  if (!manifest && record.status.state == SpoolState::Failed && is_spool_damage(manifest.error())) return {};
  RETURN_IF_ERROR(manifest);
  metadata = std::move(manifest->metadata);
  return {};
}

}  // namespace

TransferService::TransferService(SatelliteNode& node, TaskQueue& tasks, UploadJournal& uploads)
    : node_(node), tasks_(tasks), uploads_(uploads), events_(draw_secure_seed()) {
  node_.get_sender().set_state_listener([this](const TransferStatus& status, TimePoint /*now*/) {
    events_.add_event(status);
    log_final_state(status);
  });
}

Result<AcceptedFile> TransferService::stream_upload(FileUpload& upload) {
  for (bool has_more_segments = true; has_more_segments;) {
    std::vector<UploadSegment> segments;
    ASSIGN_OR_RETURN(has_more_segments, upload.copy_segment(segments));
    for (const UploadSegment& segment : segments) {
      if (segment.index == 1) uploads_.add_upload(segment.record.key, upload.get_id());
      tasks_.post_task([this, segment](TimePoint now) { node_.get_sender().add_upload_segment(segment, now); });
    }
  }
  return upload.accept_file(WallTime::clock::now);
}

Result<SubmitResponse> TransferService::submit_file(const SubmitRequest& request, ContentReader& contents) {
  RETURN_IF_ERROR(validate_product_metadata(request.metadata));
  RETURN_IF_ERROR(check_replacement_name(node_.get_spool(), request));
  if (!request.removal.has_expiry()) return upload_file(request, contents);
  SubmitRequest resolved = request;
  ASSIGN_OR_RETURN(resolved.removal, tasks_.await_result<RemovalTerms>([&](TimePoint now) {
    const Sender& sender = node_.get_sender();
    const bool is_repeated = sender.get_status({request.tenant, request.file_id.value_or("")}).has_value();
    return is_repeated ? request.removal : sender.resolve_expiry(request.removal, now);
  }));
  return upload_file(resolved, contents);
}

Result<SubmitResponse> TransferService::upload_file(const SubmitRequest& request, ContentReader& contents) {
  // Further uploads run beside this one, each on its own thread, which takes less CPU time than a pipeline.
  constexpr unsigned kMaxPipelinedUploadCount = 1;
  const bool may_use_threads = ++upload_count_ <= kMaxPipelinedUploadCount;
  Result<FileUpload> upload =
      node_.get_intake().start_upload(request, contents, WallTime::clock::now(), may_use_threads);
  const Result<AcceptedFile> file = upload.and_then([this](FileUpload& started) { return stream_upload(started); });
  --upload_count_;
  RETURN_IF_ERROR(upload);
  // Tasks run in order, so the response need not wait. If the node stops first, its next start loads the file.
  tasks_.post_task([this, file, upload_id = upload->get_id()](TimePoint now) {
    if (file) node_.get_sender().handle_accepted(*file, now);
    if (!file) node_.get_sender().load_records(node_.get_spool().take_unreported_records(), now);
    node_.get_sender().end_upload(upload_id, now);
    uploads_.end_upload(upload_id);
  });
  if (const std::optional<DamagedCopy>& copy = upload->get_damaged_copy()) {
    RETURN_IF_ERROR(change_transfer(copy->key, [&](Sender& sender, const TransferKey&, auto callback, TimePoint now) {
      sender.fail_transfer(*copy, std::move(callback), now);
    }));
  }
  RETURN_IF_ERROR(file);
  SubmitResponse response{file->status, file->is_duplicate};
  log_event(LogLevel::Debug, "transfer_accepted",
            {{"tenant", request.tenant}, {"file_id", file->status.key.file_id}, {"bytes", file->status.size}});
  if (response.is_duplicate) {
    if (Result<TransferReport> current = get_transfer(response.status.key))
      response.status = std::move(current->status);
    if (const Result<> deliverable = check_deliverable(response.status); !deliverable)
      return make_error(ErrorCode::Conflict, "the file is not accepted, because {}", deliverable.error().message);
  }
  return response;
}

Result<TransferReport> TransferService::get_transfer(const TransferKey& key) {
  return tasks_.await_result<TransferReport>([&](TimePoint now) -> Result<TransferReport> {
    std::optional<TransferStatus> status = node_.get_sender().get_status(key);
    if (!status) RETURN_IF_ERROR(node_.get_source().check_loaded());
    if (!status) return make_not_found_error(key);
    return make_report(std::move(*status), now);
  });
}

Result<TransferReport> TransferService::wait_for_transfer(const TransferKey& key, TimePoint deadline) {
  ASSIGN_OR_RETURN(EventPage page, events_.wait_for_events("latest", TimePoint()));
  ASSIGN_OR_RETURN(TransferReport report, get_transfer(key));
  while (!is_final(report.status.state) && TimePoint::clock::now() < deadline) {
    ASSIGN_OR_RETURN(page, events_.wait_for_events(page.cursor, deadline));
    const bool has_event = std::ranges::find(page.events, key, &TransferStatus::key) != page.events.end();
    if (has_event || page.has_gap || TimePoint::clock::now() >= deadline) {
      ASSIGN_OR_RETURN(report, get_transfer(key));
    }
  }
  return report;
}

Result<std::vector<TransferReport>> TransferService::list_transfers(const TransferFilter& filter,
                                                                    const TransferPage& page) {
  return tasks_.await_result<std::vector<TransferReport>>([&](TimePoint now) -> Result<std::vector<TransferReport>> {
    RETURN_IF_ERROR(node_.get_source().check_loaded());
    std::vector<TransferReport> reports;
    for (TransferStatus& status : node_.get_sender().list_transfers(filter, page))
      reports.push_back(make_report(std::move(status), now));
    return reports;
  });
}

Result<TransferReport> TransferService::change_transfer(const TransferKey& key, const Change& change) {
  return tasks_.await_callback<TransferReport>([&](auto finish, TimePoint now) {
    if (const Result<>& loaded = node_.get_source().check_loaded(); !loaded && !node_.get_sender().get_status(key))
      return finish(tl::make_unexpected(loaded.error()));
    const auto callback = [this, finish, now](const Result<TransferStatus>& result) {
      finish(result.map([&](const TransferStatus& status) { return make_report(status, now); }));
    };
    change(node_.get_sender(), key, callback, now);
  });
}

Result<SpoolRecord> TransferService::find_undeliverable_record(const TransferKey& key) {
  ASSIGN_OR_RETURN(const std::optional<SpoolRecord> record, node_.get_spool().find_record(key));
  if (!record) return make_not_found_error(key);
  if (record->status.state != SpoolState::Conflict && record->status.state != SpoolState::Failed) {
    return make_error(ErrorCode::Conflict,
                      "transfer {}/{} can be exported or resent only in the state conflict or failed", key.tenant,
                      key.file_id);
  }
  return *record;
}

Result<SpoolRecord> TransferService::find_copied_record(const TransferKey& key, const std::string& new_file_id) {
  // The operator cancels `key` next, which would also delete a copy under the same ID.
  if (new_file_id == key.file_id)
    return make_error(ErrorCode::InvalidArgument, R"(the new file ID must differ from "{}")", key.file_id);
  return find_undeliverable_record(key);
}

Result<std::string> TransferService::read_content(const TransferKey& key, std::uint64_t offset, std::size_t length) {
  ASSIGN_OR_RETURN(const SpoolRecord record, find_undeliverable_record(key));
  if (offset >= record.size) return std::string();
  Bytes content(std::min<std::uint64_t>(length, record.size - offset));
  RETURN_IF_ERROR(node_.get_spool().read_content(record.handle, offset, std::array{MutableByteView(content)}));
  return std::string(as_string_view(content));
}

Result<SubmitResponse> TransferService::resend_transfer(const TransferKey& key, const std::string& new_file_id) {
  ASSIGN_OR_RETURN(const SpoolRecord record, find_copied_record(key, new_file_id));
  SubmitRequest request{key.tenant, new_file_id, record.name, get_priority(record), record.size};
  RETURN_IF_ERROR(load_metadata(node_.get_spool(), record, request.metadata));
  // The ground would also refuse the new file if the cancellation was that of its product.
  if (record.status.failure_reason == kGroundCancellationReason) {
    request.metadata.erase(kProductIdKey);
    request.metadata.erase(kProductFileCountKey);
  }
  // The ground may have released the source's ID as a member too.
  const bool has_new_key =
      request.metadata.contains(kProductIdKey) && request.metadata.emplace(kReplacedIdKey, key.file_id).second;
  const auto submit_copy = [&] {
    SpooledContentReader contents(node_.get_spool(), record, tasks_);
    return upload_file(request, contents);
  };
  ASSIGN_OR_RETURN(const auto earlier_copy, node_.get_spool().find_record({key.tenant, new_file_id}));
  Result<SubmitResponse> response = submit_copy();
  // An earlier version made its copy without that key.
  if (!response && response.error().code == ErrorCode::Conflict && has_new_key && earlier_copy) {
    request.metadata.erase(kReplacedIdKey);
    if (Result<SubmitResponse> repeated = submit_copy()) return repeated;
  }
  return response.map_error([](Error error) {
    if (error.code == ErrorCode::Corrupt) error.message += "; 'crossflow fleet export' sends the readable bytes";
    return error;
  });
}

Result<ExportResponse> TransferService::export_transfer(const TransferKey& key, const std::string& new_file_id) {
  ASSIGN_OR_RETURN(const SpoolRecord record, find_copied_record(key, new_file_id));
  // Neither the name nor the metadata lets a tenant take these bytes for the original, or count them in a product.
  SubmitRequest request{key.tenant, new_file_id, key.file_id + ".partial", get_priority(record)};
  request.metadata = {{"crossflow.unverified_copy_of", key.file_id}};
  ExportedContentReader contents(node_.get_spool(), record, [this] { return check_running(tasks_); });
  ASSIGN_OR_RETURN(SubmitResponse response, submit_file(request, contents));
  return ExportResponse{std::move(response.status), contents.describe_losses()};
}

Result<> TransferService::match_failed_transfer(SubmitRequest& request) {
  ASSIGN_OR_RETURN(const auto record, node_.get_spool().find_record({request.tenant, request.file_id.value_or("")}));
  if (!record || record->status.state != SpoolState::Failed) return {};
  request.name = record->name;
  return load_metadata(node_.get_spool(), *record, request.metadata);
}

Result<SubmitResponse> TransferService::send_unidentified_file(const std::string& name, SubmitRequest request) {
  ASSIGN_OR_RETURN(const std::string path, node_.get_spool().find_unidentified_path(name));
  ASSIGN_OR_RETURN(FileReader contents, FileReader::open(path, O_NONBLOCK));
  const std::optional<FileVersion> version = contents.get_version();
  if (!version) return make_error(ErrorCode::InvalidArgument, "{} is not a regular file", path);
  request.size = version->size;
  return submit_file(request, contents);
}

Result<> TransferService::remove_unidentified_file(const std::string& name) {
  ASSIGN_OR_RETURN(const std::string path, node_.get_spool().find_unidentified_path(name));
  return ignore_error(ErrorCode::NotFound, get_posix_file_system().remove_path(path));
}

TransferReport TransferService::make_report(TransferStatus status, TimePoint now) const {
  const WaitReason reason = node_.get_wait_reason(status, now);
  return {std::move(status), std::string(reason == WaitReason::None ? "" : to_string(reason))};
}

}  // namespace crossflow
