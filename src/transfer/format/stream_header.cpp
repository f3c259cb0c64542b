#include "transfer/format/stream_header.hpp"

#include <boost/endian/conversion.hpp>

#include "base/crypto/sha256.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "base/wire/symbol_batch.hpp"
#include "transfer/format/stream_format.pb.h"

namespace crossflow {
namespace {
constexpr std::uint32_t kStreamVersion = 1;
constexpr std::size_t kLengthFieldBytes = 2;
}  // namespace

Bytes encode_stream_header(const StreamHeader& header) {
  stream_format::Header message;
  message.set_version(kStreamVersion);
  message.set_tenant(header.key.file.tenant);
  message.set_file_id(header.key.file.file_id);
  message.set_manifest_hash(to_field(header.key.manifest_hash));
  message.set_source_id(header.source_id);
  message.set_source_name(header.source_name);
  message.set_accept_time_ns(Duration(header.accept_time.time_since_epoch()).count());
  message.set_file_size(header.segmentation.file_size);
  message.set_segment_bytes(header.segmentation.segment_bytes);
  message.set_segment_index(header.segment_index);
  message.set_segment_hash(to_field(header.segment_hash));
  message.set_generation_size(header.generation_size);
  message.set_manifest_bytes(header.manifest_bytes);
  message.set_epoch(header.epoch);
  message.set_upload_id(header.upload_id);
  if (header.chaining_value) message.set_chaining_value(to_field(*header.chaining_value));
  if (header.deadline) message.set_deadline_ns(Duration(header.deadline->time_since_epoch()).count());
  Bytes encoded(kLengthFieldBytes + message.ByteSizeLong());
  boost::endian::store_big_u16(encoded.data(), static_cast<std::uint16_t>(encoded.size() - kLengthFieldBytes));
  message.SerializeWithCachedSizesToArray(encoded.data() + kLengthFieldBytes);
  return encoded;
}

Result<ParsedStreamHeader> parse_stream_header(ByteView stream_start) {
  const std::size_t length =
      stream_start.size() < kLengthFieldBytes ? 0 : boost::endian::load_big_u16(stream_start.data());
  if (kLengthFieldBytes + length > stream_start.size()) {
    return make_error(ErrorCode::Corrupt, "the stream header is truncated to {} bytes", stream_start.size());
  }
  const ByteView encoded = stream_start.first(kLengthFieldBytes + length);
  ASSIGN_OR_RETURN(const auto message, parse_protobuf<stream_format::Header>(encoded.subspan(kLengthFieldBytes)));
  if (message.version() != kStreamVersion) {
    return make_error(ErrorCode::UnsupportedFormat, "the stream has version {}, expected {}", message.version(),
                      kStreamVersion);
  }
  StreamHeader header{.key = {.file = {message.tenant(), message.file_id()}},
                      .source_id = message.source_id(),
                      .source_name = message.source_name(),
                      .accept_time = WallTime(Duration(message.accept_time_ns())),
                      .segmentation = {message.file_size(), message.segment_bytes()},
                      .segment_index = message.segment_index(),
                      .generation_size = message.generation_size(),
                      .manifest_bytes = message.manifest_bytes(),
                      .epoch = message.epoch(),
                      .upload_id = message.upload_id()};
  if (message.has_deadline_ns()) header.deadline = WallTime(std::max(Duration(message.deadline_ns()), 0ns));
  RETURN_IF_ERROR(validate_file_key(header.key.file));
  ASSIGN_OR_RETURN(header.key.manifest_hash, to_digest(as_byte_view(message.manifest_hash())));
  ASSIGN_OR_RETURN(header.segment_hash, to_digest(as_byte_view(message.segment_hash())));
  if (!message.chaining_value().empty()) {
    ASSIGN_OR_RETURN(header.chaining_value, to_digest(as_byte_view(message.chaining_value())));
  }
  if (!header.segmentation.is_valid() || header.segment_index >= header.segmentation.get_segment_count() ||
      header.generation_size == 0 || header.generation_size > kMaxGenerationSymbols ||
      header.manifest_bytes > kMaxManifestBytes || (header.manifest_bytes > 0) != (header.segment_index == 0)) {
    return make_error(ErrorCode::Corrupt,
                      "the stream header has file_size {}, segment_bytes {}, segment_index {}, generation_size {} and "
                      "manifest_bytes {}",
                      message.file_size(), message.segment_bytes(), header.segment_index, header.generation_size,
                      header.manifest_bytes);
  }
  return ParsedStreamHeader{std::move(header), encoded.size(), compute_stream_id(encoded)};
}

std::uint64_t compute_stream_id(ByteView encoded_header) { return truncate_digest(compute_sha256(encoded_header)); }

std::uint64_t truncate_digest(const Digest& digest) { return boost::endian::load_big_u64(digest.data()); }

StreamLayout make_stream_layout(const StreamHeader& header, std::size_t encoded_header_bytes,
                                std::size_t symbol_bytes) {
  return {.symbol_bytes = symbol_bytes,
          .generation_size = header.generation_size,
          .content = {encoded_header_bytes + header.manifest_bytes,
                      header.segmentation.get_segment_size(header.segment_index)},
          .file_offset = header.segmentation.get_segment_offset(header.segment_index)};
}

}  // namespace crossflow
