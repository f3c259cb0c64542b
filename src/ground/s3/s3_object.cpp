#include "ground/s3/s3_object.hpp"

#include "base/file_system/buffer_cursor.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxRangeBytes = 16 << 20;
constexpr std::size_t kMaxReaderCount = 16;

class S3Object final : public File {
 public:
  S3Object(S3Client& client, std::string key, std::uint64_t size, std::optional<std::string> content = {})
      : client_(client), key_(std::move(key)), size_(size), content_(std::move(content)) {}

  Result<std::uint64_t> get_size() override { return size_; }
  [[nodiscard]] std::size_t get_max_reader_count() const override { return kMaxReaderCount; }

  Result<> read_vectored(std::uint64_t offset, std::span<const MutableByteView> buffers) override {
    for (BufferCursor cursor(buffers); cursor.get_remaining_bytes() > 0;) {
      const std::size_t size = std::min(cursor.get_remaining_bytes(), kMaxRangeBytes);
      if (content_ && offset + size <= size_) {
        cursor.scatter_bytes(as_byte_view(*content_).subspan(std::exchange(offset, offset + size), size));
        continue;
      }
      const std::string range = fmt::format("Range: bytes={}-{}", offset, offset + size - 1);
      const std::stop_token& stop_token = client_.get_settings().read_stop_token;
      if (stop_token.stop_requested()) return make_error(ErrorCode::Unavailable, "the node is shutting down");
      Result<S3Response> result =
          client_.send_request({.method = "GET", .key = key_, .headers = {range}, .stop_token = stop_token});
      // Io would mean an unreadable sector, but a refused request says nothing about the object's bytes.
      if (!result && result.error().code == ErrorCode::Io) result.error().code = ErrorCode::Unavailable;
      ASSIGN_OR_RETURN(const S3Response response, std::move(result));
      if (response.body.size() != size) {
        return make_error(ErrorCode::Corrupt, R"({} returned {} bytes for "{}")", key_, response.body.size(), range);
      }
      cursor.scatter_bytes(as_byte_view(response.body));
      offset += size;
    }
    return {};
  }

  Result<> write_vectored(std::uint64_t /*offset*/, std::span<const ByteView> /*buffers*/) override {
    return refuse_change();
  }
  Result<> set_size(std::uint64_t /*size*/) override { return refuse_change(); }
  Result<> sync_data() override { return refuse_change(); }

 private:
  Result<> refuse_change() { return make_error(ErrorCode::Io, "{} is open for reading only", key_); }

  S3Client& client_;
  const std::string key_;
  const std::uint64_t size_;
  const std::optional<std::string> content_;
};

}  // namespace

std::unique_ptr<File> open_s3_object(S3Client& client, std::string key, std::uint64_t size) {
  return std::make_unique<S3Object>(client, std::move(key), size);
}

Result<std::unique_ptr<File>> download_s3_object(S3Client& client, std::string key) {
  ASSIGN_OR_RETURN(S3Response response, client.send_request({.method = "GET", .key = key}));
  const std::uint64_t size = response.body.size();
  return std::make_unique<S3Object>(client, std::move(key), size, std::move(response.body));
}

}  // namespace crossflow
