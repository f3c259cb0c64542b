#include "fleet/commands/upload_receiver.hpp"

#include "base/core/executor.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxUploadCount = 8;
constexpr std::size_t kMaxWindowChunks = PartialUpload::kMaxAppendBytes / kUploadChunkBytes;
/// Below the queue at which a router drops chunks.
constexpr Duration kMaxQueueingDelay = 100ms;
constexpr Duration kMinTimeout = 1s;
constexpr Duration kMaxTimeout = 120s;
/// After this many, and once the timeout is at its maximum, the upload waits until the ground sends its command again.
constexpr int kMaxTimeoutCount = 3;

}  // namespace

commands::Journal UploadReceiver::recover_journal(commands::Journal journal) const {
  if (upload_directory_) recover_uploads(environment_.file_system, *upload_directory_, journal);
  return journal;
}

void UploadReceiver::keep_partial_files(std::vector<std::uint64_t> partial_ids) {
  if (!upload_directory_) return;
  executor_.submit_work(
      [this, ids = std::move(partial_ids)]() -> Result<> {
        ASSIGN_OR_RETURN(const auto directory, environment_.pin_upload_directory(*upload_directory_));
        return remove_partial_files(environment_.file_system, *directory, ids);
      },
      [this](const Result<>& result, TimePoint /*now*/) {
        if (!ignore_error(ErrorCode::NotFound, result)) environment_.on_error(result.error());
      });
}

void UploadReceiver::start_upload(const VerifiedCommand& command, CommitFunction commit, CommandCallback callback) {
  const commands::UploadFile& request = command.body.upload_file();
  if (!upload_directory_) {
    return callback(make_error(ErrorCode::InvalidArgument,
                               "the satellite accepts no uploads, because operations.upload_directory is not set"));
  }
  if (const Result<> valid = validate_upload(request); !valid) return callback(tl::make_unexpected(valid.error()));
  const auto has_name = [&](const auto& entry) { return entry.second.name == request.name(); };
  if (uploads_.size() == kMaxUploadCount || std::ranges::any_of(uploads_, has_name)) return callback(std::nullopt);

  Upload added{request.name(),
               request.size(),
               get_partial_id(request) ^ command.body.nonce(),
               {environment_.file_system, *upload_directory_, request},
               std::move(commit),
               std::move(callback)};
  Upload& upload = uploads_.emplace(command.id, std::move(added)).first->second;
  const auto open_file = [this, &upload] {
    return environment_.pin_upload_directory(*upload_directory_)
        .and_then(std::bind_front(&PartialUpload::open_file, &upload.file));
  };
  executor_.submit_work(open_file, [&upload](const Result<std::uint64_t>& offset, TimePoint now) {
    upload.has_disk_job = false;
    upload.progress_time = now;
    upload.stored_bytes = offset.value_or(0);
    upload.chunks.clear();
    if (!offset) upload.error = offset.error();
  });
}

void UploadReceiver::handle_chunk(commands::Chunk chunk, TimePoint now) {
  const auto entry = uploads_.find(chunk.command_id());
  if (entry == uploads_.end() || entry->second.is_committed) return;
  Upload& upload = entry->second;
  if (chunk.contents().empty()) {
    upload.error = make_abandonment_error();
    return;
  }
  const std::uint64_t offset = chunk.offset();
  if (offset < upload.stored_bytes || offset % kUploadChunkBytes != 0 ||
      offset >= std::min(upload.size, upload.stored_bytes + PartialUpload::kMaxAppendBytes) ||
      chunk.contents().size() != std::min<std::uint64_t>(kUploadChunkBytes, upload.size - offset) ||
      !upload.chunks.try_emplace(offset, std::move(*chunk.mutable_contents())).second)
    return;
  if (upload.server_id == 0) upload.server_id = chunk.server_id();
  update_window(upload, offset, now);
  const Duration gap = now - std::exchange(upload.progress_time, now);
  upload.timeout = std::clamp(std::max(3 * gap, upload.timeout * 7 / 8), kMinTimeout, kMaxTimeout);
  upload.timeout_count = 0;
}

void UploadReceiver::update_window(Upload& upload, std::uint64_t offset, TimePoint now) {
  const auto answered = upload.request_times.extract(offset);
  if (!answered) return;
  // A route keeps the order of its messages, so the chunks of earlier requests are lost.
  const std::size_t lost_count =
      std::erase_if(upload.request_times, [&](const auto& entry) { return entry.second < answered.mapped(); });
  const Duration round_trip = now - answered.mapped();
  // With one chunk in flight, the upload causes no queue, so the sample also reveals a longer route.
  upload.min_round_trip = upload.window_chunks < 2 ? round_trip : std::min(upload.min_round_trip, round_trip);
  const bool is_congested = lost_count > 0 || round_trip - upload.min_round_trip > kMaxQueueingDelay;
  upload.window_chunks += is_congested ? -0.5 : 1 / upload.window_chunks;
  upload.window_chunks = std::clamp<double>(upload.window_chunks, 1, kMaxWindowChunks);
}

void UploadReceiver::poll(TimePoint now) {
  for (auto next = uploads_.begin(); next != uploads_.end();) {
    const auto entry = next++;
    auto& [id, upload] = *entry;
    if (upload.has_disk_job) continue;
    if (const std::optional<Error> error = upload.error) {
      uploads_.extract(entry).mapped().callback(tl::make_unexpected(*error));
    } else if (upload.is_committed) {
      if (now >= upload.progress_time + upload.timeout) publish_upload(id, upload);
    } else if (upload.stored_bytes == upload.size) {
      commit_upload(upload);
    } else if (upload.timeout_count >= kMaxTimeoutCount && upload.timeout == kMaxTimeout) {
      uploads_.extract(entry).mapped().callback(std::nullopt);
    } else {
      store_chunks(upload);
      request_chunks(id, upload, now);
    }
  }
}

OptionalTime UploadReceiver::get_wake_time() const {
  OptionalTime wake_time;
  for (const auto& [id, upload] : uploads_) {
    if (!upload.has_disk_job) wake_time = get_earliest(wake_time, upload.progress_time + upload.timeout);
  }
  return wake_time;
}

void UploadReceiver::request_chunks(std::uint64_t id, Upload& upload, TimePoint now) {
  if (upload.has_path && now >= upload.progress_time + upload.timeout) {
    upload.request_times.clear();
    upload.window_chunks = std::max(1.0, upload.window_chunks / 2);
    upload.timeout = std::min(2 * upload.timeout, kMaxTimeout);
    upload.progress_time = now;
    upload.server_id = 0;
    ++upload.timeout_count;
  }
  const std::uint64_t window_bytes = static_cast<std::uint64_t>(upload.window_chunks) * kUploadChunkBytes;
  for (std::uint64_t offset = upload.stored_bytes; offset < std::min(upload.size, upload.stored_bytes + window_bytes);
       offset += kUploadChunkBytes) {
    if (upload.chunks.contains(offset) || upload.request_times.contains(offset)) continue;
    commands::ChunkRequest request;
    request.set_command_id(id);
    request.set_offset(offset);
    request.set_content_id(upload.content_id);
    request.set_server_id(upload.server_id);
    // An outage is not congestion, so its time does not count toward a timeout.
    if (!upload.has_path) upload.progress_time = now;
    upload.has_path =
        environment_.router.send_to_ground(OperationsTopic::ChunkRequest, request.SerializeAsString(), now);
    if (!upload.has_path) return upload.request_times.clear();
    upload.request_times.emplace(offset, now);
  }
}

void UploadReceiver::store_chunks(Upload& upload) {
  const std::uint64_t offset = upload.stored_bytes;
  std::string contents;
  while (const auto chunk = upload.chunks.extract(offset + contents.size())) contents += chunk.mapped();
  if (contents.empty()) return;
  upload.stored_bytes += contents.size();
  upload.has_disk_job = true;
  executor_.submit_work(
      [&upload, offset, bytes = std::move(contents)] { return upload.file.append_bytes(offset, as_byte_view(bytes)); },
      [&upload](const Result<>& result, TimePoint /*now*/) {
        upload.has_disk_job = false;
        if (!result) upload.error = result.error();
      });
}

void UploadReceiver::commit_upload(Upload& upload) {
  upload.has_disk_job = true;
  executor_.submit_work([&upload] { return upload.file.verify_file(); },
                        [&upload](const Result<>& result, TimePoint /*now*/) {
                          if (!result) upload.error = result.error();
                          upload.is_committed = upload.has_disk_job = !upload.error;
                          upload.progress_time = TimePoint::min();
                          if (upload.is_committed)
                            upload.commit(upload.file.get_path(), [&upload] { upload.has_disk_job = false; });
                        });
}

void UploadReceiver::publish_upload(std::uint64_t id, Upload& upload) {
  upload.has_disk_job = true;
  executor_.submit_work([&upload] { return upload.file.publish_file(); },
                        [this, id, &upload](const Result<bool>& is_durable, TimePoint now) {
                          upload.has_disk_job = false;
                          upload.progress_time = now;
                          if (is_durable == false) return;
                          const auto path = is_durable.map([&](bool) { return upload.file.get_path(); });
                          uploads_.extract(id).mapped().callback(path);
                        });
}

}  // namespace crossflow
