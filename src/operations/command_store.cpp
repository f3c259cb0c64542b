#include "operations/command_store.hpp"

#include "crypto/sha256.hpp"
#include "operations/operations.pb.h"
#include "wire/protobuf_bytes.hpp"

namespace crossflow {
namespace {

Result<CommandRecord> decode_record(const SignatureVerifier& verifier, ByteView encoded) {
  ASSIGN_OR_RETURN(const auto stored, parse_protobuf<operations::StoredCommand>(encoded));
  if (stored.id() == 0 || stored.state() > static_cast<std::uint32_t>(CommandState::Withdrawn))
    return make_error(ErrorCode::Corrupt, "the record has no ID or an unknown state");
  CommandRecord record{.command = {.id = stored.id(), .signer = {.name = stored.signer_name()}},
                       .document = stored.document(),
                       .sequence = stored.sequence(),
                       .state = static_cast<CommandState>(stored.state()),
                       .reply = stored.reply(),
                       .finished_time = WallTime(std::chrono::seconds(stored.finished_time_s()))};
  ASSIGN_OR_RETURN(record.command.body, parse_protobuf<commands::Command>(as_byte_view(stored.command())));
  ASSIGN_OR_RETURN(record.outcome, parse_protobuf<commands::Outcome>(as_byte_view(stored.outcome())));
  if (is_final(record.state)) return record;
  if (Result<VerifiedCommand> command = verify_command(verifier, as_byte_view(record.document))) {
    record.command = std::move(*command);
  } else {
    record.state = CommandState::Failed;
    record.outcome = to_outcome(tl::make_unexpected(command.error()));
  }
  return record;
}

Result<Digest> write_contents(ContentReader& contents, File& file) {
  Sha256 hash;
  Bytes buffer(256 << 10);
  for (std::uint64_t offset = 0; offset <= kMaxUploadBytes;) {
    ASSIGN_OR_RETURN(const std::size_t size, contents.read_bytes(buffer));
    if (size == 0) return file.sync_data().map([&] { return hash.finish(); });
    hash.update(ByteView(buffer).first(size));
    RETURN_IF_ERROR(file.write_bytes(offset, ByteView(buffer).first(size)));
    offset += size;
  }
  return make_error(ErrorCode::InvalidArgument, "an upload has at most {} bytes", kMaxUploadBytes);
}

}  // namespace

std::string_view to_string(CommandState state) {
  static constexpr std::string_view kNames[] = {"waiting", "running", "succeeded", "failed", "expired", "withdrawn"};
  return kNames[static_cast<std::size_t>(state)];
}

// The suffix of each directory name is its format version.
CommandStore::CommandStore(FileSystem& file_system, const std::string& state_directory)
    : file_system_(file_system),
      record_directory_(state_directory + "/command-queue.1"),
      contents_directory_(state_directory + "/uploads.1") {}

std::vector<CommandRecord> CommandStore::load_records(const SignatureVerifier& verifier,
                                                      const ErrorListener& on_error) const {
  const Result<std::vector<std::string>> names = file_system_.list_directory(record_directory_);
  if (!names && names.error().code != ErrorCode::NotFound) on_error(names.error());
  std::vector<CommandRecord> records;
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    if (name.ends_with(".tmp")) continue;
    const std::string path = record_directory_ + '/' + name;
    auto record = read_whole_file(file_system_, path).and_then(std::bind_front(decode_record, std::cref(verifier)));
    if (record) {
      records.push_back(std::move(*record));
    } else {
      on_error({record.error().code, fmt::format("skipped the command in {}: {}", path, record.error().message)});
    }
  }
  std::ranges::sort(records, {}, &CommandRecord::sequence);
  return records;
}

Result<> CommandStore::add_records(std::span<const CommandRecord> records) const {
  for (const CommandRecord& record : records) {
    const commands::UploadFile& upload = record.command.body.upload_file();
    if (upload.size() == 0) continue;
    if (const Result<Bytes> last_byte = read_chunk(upload, upload.size() - 1); !last_byte) {
      return make_error(ErrorCode::NotFound, "the ground node lacks the contents of upload {}: {}", upload.name(),
                        last_byte.error().message);
    }
  }
  Result<> result = create_durable_directory(file_system_, record_directory_);
  for (const CommandRecord& record : records) {
    if (result) result = store_record(record);
  }
  if (result) return {};
  for (const CommandRecord& record : records) std::ignore = remove_record(record.command.id);
  std::ignore = file_system_.sync_directory(record_directory_);
  return result;
}

Result<> CommandStore::store_record(const CommandRecord& record) const {
  operations::StoredCommand stored;
  stored.set_document(record.document);
  stored.set_command(record.command.body.SerializeAsString());
  stored.set_signer_name(record.command.signer.name);
  stored.set_id(record.command.id);
  stored.set_sequence(record.sequence);
  stored.set_state(static_cast<std::uint32_t>(record.state));
  stored.set_outcome(record.outcome.SerializeAsString());
  stored.set_reply(record.reply);
  stored.set_finished_time_s(static_cast<std::uint32_t>(record.finished_time.time_since_epoch() / 1s));
  return replace_file(file_system_, get_record_path(record.command.id), encode_protobuf(stored));
}

Result<> CommandStore::remove_record(std::uint64_t command_id) const {
  return ignore_error(ErrorCode::NotFound, file_system_.remove_path(get_record_path(command_id)));
}

Result<Digest> CommandStore::add_contents(ContentReader& contents, std::uint64_t nonce) const {
  RETURN_IF_ERROR(create_durable_directory(file_system_, contents_directory_));
  const std::string path = fmt::format("{}/{:016x}.tmp", contents_directory_, nonce);
  ASSIGN_OR_RETURN(const std::unique_ptr<File> file, file_system_.open_file(path, OpenMode::CreateExclusive));
  Result<Digest> digest = write_contents(contents, *file);
  if (!digest) {
    std::ignore = file_system_.remove_path(path);
    return digest;
  }
  RETURN_IF_ERROR(file_system_.rename_path(path, get_contents_path(as_string_view(*digest))));
  RETURN_IF_ERROR(file_system_.sync_directory(contents_directory_));
  return digest;
}

Result<Bytes> CommandStore::read_chunk(const commands::UploadFile& upload, std::uint64_t offset) const {
  CROSSFLOW_CHECK(offset < upload.size());
  ASSIGN_OR_RETURN(const auto file, file_system_.open_file(get_contents_path(upload.sha256()), OpenMode::Read));
  Bytes chunk(std::min<std::uint64_t>(kUploadChunkBytes, upload.size() - offset));
  RETURN_IF_ERROR(file->read_bytes(offset, chunk));
  return chunk;
}

Result<> CommandStore::remove_contents(const std::string& sha256) const {
  return ignore_error(ErrorCode::NotFound, file_system_.remove_path(get_contents_path(sha256)));
}

void CommandStore::remove_other_contents(const std::multiset<std::string>& kept_hashes) const {
  for (const auto& name : file_system_.list_directory(contents_directory_).value_or(std::vector<std::string>())) {
    if (!kept_hashes.contains(to_field(parse_hex(name).value_or(Bytes()))))
      std::ignore = file_system_.remove_path(contents_directory_ + '/' + name);
  }
}

std::string CommandStore::get_record_path(std::uint64_t command_id) const {
  return fmt::format("{}/{:016x}", record_directory_, command_id);
}

std::string CommandStore::get_contents_path(std::string_view sha256) const {
  return contents_directory_ + '/' + to_hex(as_byte_view(sha256));
}

}  // namespace crossflow
