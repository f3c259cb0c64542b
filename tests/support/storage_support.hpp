// What the storage tests and benchmarks share.
#pragma once

#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <stdexcept>

#include "base/core/random.hpp"
#include "base/crypto/sha256.hpp"
#include "ground/catalog/catalog_store.hpp"
#include "satellite/spool/spool.hpp"

namespace crossflow {

inline constexpr WallTime kStartTime{std::chrono::seconds(1'800'000'000)};
inline constexpr WallTime kTimeAfterLease = kStartTime + std::chrono::days(8);

/// Fails the test on an error.
template <typename Value>
Value require_value(Result<Value> result, int line = __builtin_LINE()) {
  if (!result) throw std::runtime_error(fmt::format("line {}: {}", line, result.error().message));
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

/// Returns "ok", or the code and the message.
template <typename Value>
std::string describe_result(const Result<Value>& result) {
  return result ? "ok" : fmt::format("{}: {}", to_string(result.error().code), result.error().message);
}

/// CROSSFLOW_SEED_FACTOR multiplies the number of seeds, for longer runs.
inline std::uint64_t get_seed_count(std::uint64_t default_count) {
  const char* factor = std::getenv("CROSSFLOW_SEED_FACTOR");
  return default_count * (factor != nullptr ? std::stoul(factor) : 1);
}

class TemporaryDirectory {
 public:
  TemporaryDirectory() { CROSSFLOW_CHECK(::mkdtemp(path_.data()) != nullptr); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  [[nodiscard]] const std::string& get_path() const { return path_; }

 private:
  std::string path_ = std::filesystem::temp_directory_path() / "crossflow-XXXXXX";
};

inline Bytes generate_content(std::uint64_t seed, std::size_t size) {
  Bytes content(size);
  Random random(seed);
  for (std::size_t offset = 0; offset < size; offset += sizeof(std::uint64_t)) {
    const std::uint64_t word = random();
    std::memcpy(&content[offset], &word, std::min(sizeof(word), size - offset));
  }
  return content;
}

template <typename View>
std::vector<View> split_buffer(View buffer, std::size_t piece_bytes) {
  std::vector<View> pieces;
  for (; !buffer.empty(); buffer = buffer.subspan(pieces.back().size())) {
    pieces.push_back(buffer.first(std::min(piece_bytes, buffer.size())));
  }
  return pieces;
}

inline Digest generate_digest(std::uint64_t seed) { return *to_digest(generate_content(seed, sizeof(Digest))); }

/// The manifest is the file ID.
inline Result<SpoolCommit> spool_file(Spool& spool, const FileKey& key, ByteView content) {
  ASSIGN_OR_RETURN(const auto writer, spool.create_writer(key.tenant, content.size()));
  RETURN_IF_ERROR(writer->append_bytes(content));
  return writer->commit_file({.key = key, .name = "image.tif"}, as_byte_view(key.file_id));
}

inline Result<> set_spool_state(Spool& spool, const FileKey& key, SpoolState state) {
  const SpoolUpdate update{key, {.state = state}};
  return spool.update_records({&update, 1});
}

/// A file as a ground node holds it, and the calls with which the node stores it.
struct SampleFile {
  SampleFile(FileKey file, std::uint64_t seed, std::uint64_t size, std::uint64_t segment_bytes = UINT32_MAX)
      : key{std::move(file), generate_digest(seed)},
        layout{key, size, segment_bytes},
        release{.name = "pass 7/image.tif",
                .size = size,
                .satellite = "sat-001",
                .accept_time = kStartTime - 1500ms,
                .release_time = kStartTime,
                .metadata = {{"band", "red \"4\""}},
                .signature = {1, 2},
                .certificate = {3}},
        content(generate_content(seed, size)) {
    release.sha256 = compute_sha256(content);
    for (std::uint64_t offset = 0; offset < size; offset += segment_bytes) {
      segment_hashes.push_back(
          compute_sha256(ByteView(content).subspan(offset, std::min(segment_bytes, size - offset))));
    }
  }

  Result<DeliveryStatus> write_segment(CatalogStore& store, std::uint32_t index) const {
    const ByteView segment = ByteView(content).subspan(index * layout.segment_bytes, layout.get_segment_size(index));
    const ByteView pieces[] = {segment.first(segment.size() / 3), segment.subspan(segment.size() / 3)};
    StagedFile file = layout;
    Sha256 hash;
    hash.update(ByteView(content).first(index * layout.segment_bytes));
    const std::optional<Digest> input = hash.get_chaining_value();
    hash.update(segment);
    const std::optional<Digest> output = index + 1 == segment_hashes.size() ? hash.finish() : hash.get_chaining_value();
    if (input && output) file.hash_step = {*input, *output};
    return store.write_segment(file, index, segment_hashes[index], pieces, kStartTime);
  }

  Result<DeliveryStatus> commit_file(CatalogStore& store) const {
    return store.commit_file(layout, segment_hashes, release, kStartTime);
  }

  /// Makes one try: stores whatever is missing, then commits.
  Result<LedgerRecord> deliver_file(CatalogStore& store) const {
    if (segment_hashes.size() <= 1) {
      const ByteView pieces[] = {content};
      const WholeFile file{key, release, pieces};
      return store.release_files({&file, 1})[0];
    }
    ASSIGN_OR_RETURN(DeliveryStatus status, store.get_status(key, kStartTime));
    if (!status.has_manifest) RETURN_IF_ERROR(store.write_manifest(layout, key.manifest_hash, kStartTime));
    for (std::uint32_t index = 0; index < segment_hashes.size() && !status.record; ++index) {
      if (std::ranges::binary_search(status.stored_segments, index)) continue;
      ASSIGN_OR_RETURN(status, write_segment(store, index));
    }
    if (!status.record) {
      ASSIGN_OR_RETURN(status, commit_file(store));
    }
    if (!status.record) return make_error(ErrorCode::Unavailable, "the progress was revoked");
    return *status.record;
  }

  DeliveryKey key;
  StagedFile layout;
  ReleaseInfo release;
  Bytes content;
  std::vector<Digest> segment_hashes;
};

inline std::vector<FileKey> list_unresolved_files(CatalogStore& store) {
  std::vector<FileKey> keys;
  for (const CatalogReport::Store& report : store.get_guard().get_report().stores)
    keys.insert(keys.end(), report.unresolved_files.begin(), report.unresolved_files.end());
  return keys;
}

inline Result<Bytes> read_release(CatalogStore& store, const LedgerRecord& record) {
  ASSIGN_OR_RETURN(const auto file, store.open_release(record));
  ASSIGN_OR_RETURN(const std::uint64_t size, file->get_size());
  Bytes content(size);
  RETURN_IF_ERROR(file->read_bytes(0, content));
  return content;
}

}  // namespace crossflow
