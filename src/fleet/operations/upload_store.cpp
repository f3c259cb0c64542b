#include "fleet/operations/upload_store.hpp"

#include "base/crypto/sha256.hpp"
#include "base/file_system/atomic_file_writer.hpp"

namespace crossflow {
namespace {

constexpr const char* kStoreDirectory = "commands/uploads.1";  // The suffix is the format version.
constexpr std::size_t kBlockBytes = 4 << 20;

std::string get_block_key(const commands::Command& upload, std::uint64_t offset) {
  return fmt::format("{}/{}/{}", kStoreDirectory, get_contents_names(upload)[1], offset / kBlockBytes);
}

/// Each read needs a buffer of kBlockBytes.
class BlockReader final : public ContentReader {
 public:
  BlockReader(RecordStore& store, const commands::Command& upload) : store_(store), upload_(upload) {}

  Result<std::size_t> read_bytes(MutableByteView buffer) override {
    ASSIGN_OR_RETURN(const auto block, store_.read_record(get_block_key(upload_, offset_)));
    offset_ += kBlockBytes;
    if (!block || block->size() > buffer.size()) return 0;
    std::ranges::copy(as_byte_view(*block), buffer.begin());
    return block->size();
  }

 private:
  RecordStore& store_;
  const commands::Command& upload_;
  std::uint64_t offset_ = 0;
};

}  // namespace

std::array<std::string, 2> get_contents_names(const commands::Command& upload) {
  const std::string hash = to_hex(as_byte_view(upload.upload_file().sha256()));
  return {hash, fmt::format("{}.{:016x}", hash, upload.nonce())};
}

UploadStore::UploadStore(FileSystem& file_system, const std::string& state_directory, StoreAccess access_store)
    : file_system_(file_system),
      local_directory_(state_directory + "/uploads.1"),
      access_store_(std::move(access_store)) {}

Result<Digest> UploadStore::add_contents(ContentReader& contents, std::uint64_t nonce) const {
  return copy_contents(contents, nonce, /*is_staged=*/true);
}

Result<Digest> UploadStore::copy_contents(ContentReader& contents, std::uint64_t nonce, bool is_staged) const {
  RETURN_IF_ERROR(create_durable_directory(file_system_, local_directory_));
  const std::string path = fmt::format("{}/{:016x}.tmp", local_directory_, nonce);
  ASSIGN_OR_RETURN(auto writer, AtomicFileWriter::create(file_system_, path, OpenMode::CreateExclusive));
  Sha256 hash;
  const auto buffer = std::make_unique_for_overwrite<std::array<std::uint8_t, kBlockBytes>>();
  for (std::uint64_t offset = 0; offset <= kMaxUploadBytes;) {
    ASSIGN_OR_RETURN(const std::size_t size, contents.read_bytes(*buffer));
    if (size == 0) {
      const Digest digest = hash.finish();
      if (is_staged) {
        const std::scoped_lock lock(mutex_);
        staged_names_.emplace(to_hex(digest), listing_count_);
      }
      return std::move(writer).commit_file(local_directory_ + '/' + to_hex(digest)).map([&] { return digest; });
    }
    hash.update(ByteView(*buffer).first(size));
    RETURN_IF_ERROR(writer.append_bytes(ByteView(*buffer).first(size)));
    offset += size;
  }
  return make_error(ErrorCode::InvalidArgument, "an upload has at most {} bytes", kMaxUploadBytes);
}

Result<> UploadStore::publish_contents(std::span<const CommandRecord> records) const {
  for (const CommandRecord& record : records) {
    const commands::Command& body = record.command.body;
    if (is_final(record.state) || body.upload_file().size() == 0) continue;
    bool is_published = false;
    std::ignore = access_store_([&](RecordStore& store) {
      is_published = store.has_entry(get_block_key(body, body.upload_file().size() - 1)).value_or(false);
      return Result<>();
    });
    for (std::uint64_t offset = 0; !is_published && offset < body.upload_file().size(); offset += kBlockBytes) {
      const Result<Bytes> block = read_contents(body.upload_file(), offset, kBlockBytes);
      if (!block) {
        return make_error(ErrorCode::NotFound, "the ground node lacks the contents of upload {}: {}",
                          body.upload_file().name(), block.error().message);
      }
      RETURN_IF_ERROR(access_store_([&](RecordStore& store) {
                        return ignore_error(
                            ErrorCode::AlreadyExists,
                            store.create_record(get_block_key(body, offset), std::string(as_string_view(*block))));
                      }).map_error([](const Error& error) { return Error{ErrorCode::Unavailable, error.message}; }));
    }
  }
  std::set<std::string> names;
  for (const CommandRecord& record : records) names.insert(get_contents_names(record.command.body)[0]);
  const std::scoped_lock lock(mutex_);
  for (const std::string& name : names) {
    if (staged_names_.contains(name)) staged_names_.erase(staged_names_.lower_bound(name));
  }
  return {};
}

Result<> UploadStore::fetch_contents(const commands::Command& upload, std::uint64_t nonce) const {
  Digest digest{};
  RETURN_IF_ERROR(access_store_([&](RecordStore& store) {
    BlockReader reader(store, upload);
    return copy_contents(reader, nonce, /*is_staged=*/false).map([&](const Digest& computed) { digest = computed; });
  }));
  const commands::UploadFile& file = upload.upload_file();
  if (as_string_view(digest) == file.sha256()) return read_contents(file, file.size() - 1, 1).map([](const Bytes&) {});
  return make_error(ErrorCode::Corrupt, "the catalog has lost or damaged the upload's contents");
}

Result<Bytes> UploadStore::read_contents(const commands::UploadFile& upload, std::uint64_t offset,
                                         std::size_t max_size) const {
  CROSSFLOW_CHECK(offset < upload.size());
  const std::string path = local_directory_ + '/' + to_hex(as_byte_view(upload.sha256()));
  ASSIGN_OR_RETURN(const auto file, file_system_.open_file(path, OpenMode::Read));
  Bytes contents(std::min<std::uint64_t>(max_size, upload.size() - offset));
  RETURN_IF_ERROR(file->read_bytes(offset, contents));
  return contents;
}

std::set<std::string> UploadStore::list_contents() const {
  std::set<std::string> names;
  const auto add_names = [&](const std::vector<std::string>& listed) { names.insert(listed.begin(), listed.end()); };
  std::ignore = file_system_.list_directory(local_directory_).map(add_names);
  std::ignore = access_store_([&](RecordStore& store) { return store.list_entries(kStoreDirectory).map(add_names); });
  const std::scoped_lock lock(mutex_);
  std::erase_if(staged_names_, [this](const auto& entry) { return entry.second < listing_count_; });
  ++listing_count_;
  return names;
}

Result<> UploadStore::remove_contents(const std::string& name) const {
  if (name.empty()) return {};
  if (const std::scoped_lock lock(mutex_); !staged_names_.contains(name))
    RETURN_IF_ERROR(remove_tree(file_system_, local_directory_ + '/' + name));
  return access_store_(
      [&](RecordStore& store) { return store.remove_directory(fmt::format("{}/{}", kStoreDirectory, name)); });
}

}  // namespace crossflow
