#include "ground/ledger/store_backends/record_pack.hpp"

#include <isa-l/igzip_lib.h>

#include "base/core/field_parser.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kGzipMagic = "\x1f\x8b";
/// Exceeds the framing of gzip, and that of one record.
constexpr std::size_t kMaxFramingBytes = 4096;

std::string_view get_name(std::string_view key) { return key.substr(key.rfind('/') + 1); }

/// The records of other areas may be binary.
bool is_in_packed_area(std::string_view key) {
  const std::string_view area = take_field(key, '/');
  return area == kLedgerArea || area == kMarkArea || area == kLogArea || area == kHistoryArea;
}

/// ISA-L does not modify its input, but takes no pointer to const.
std::uint8_t* to_isal_buffer(std::string_view text) { return const_cast<std::uint8_t*>(as_byte_view(text).data()); }

std::optional<std::string> decompress_pack(std::string_view file) {
  constexpr std::size_t kSizeBytes = 4;  // A gzip file ends with the size of its content, in little-endian order.
  if (!file.starts_with(kGzipMagic) || file.size() < kSizeBytes || file.size() > UINT32_MAX) return std::nullopt;
  std::size_t size = 0;
  for (std::size_t index = 1; index <= kSizeBytes; ++index) size = size << 8 | as_byte_view(file)[file.size() - index];
  if (size > kMaxPackedRecordBytes + kMaxFramingBytes) return std::nullopt;
  std::string text(size, '\0');
  const auto state = std::make_unique_for_overwrite<inflate_state>();
  isal_inflate_init(state.get());
  state->crc_flag = ISAL_GZIP;
  state->next_in = to_isal_buffer(file);
  state->avail_in = static_cast<std::uint32_t>(file.size());
  state->next_out = to_isal_buffer(text);
  state->avail_out = static_cast<std::uint32_t>(size);
  if (isal_inflate_stateless(state.get()) != ISAL_DECOMP_OK || state->avail_out != 0) return std::nullopt;
  return text;
}

std::optional<std::string_view> find_text(std::string_view pack_text, std::string_view key) {
  for (std::size_t size = 0; take_number(pack_text, ' ', size); pack_text.remove_prefix(size)) {
    const std::string_view name = take_field(pack_text, '\n');
    if (size > pack_text.size()) break;
    if (name == get_name(key)) return pack_text.substr(0, size);
  }
  return std::nullopt;
}

}  // namespace

Result<std::string> encode_record_pack(std::span<const StoreRecord> records) {
  std::string text;
  for (const StoreRecord& record : records)
    text += fmt::format("{} {}\n{}", record.text.size(), get_name(record.key), record.text);
  std::string file(text.size() + kMaxFramingBytes, '\0');
  Bytes level_buffer(ISAL_DEF_LVL2_DEFAULT);
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->gzip_flag = IGZIP_GZIP;
  stream->end_of_stream = 1;
  stream->level = 2;
  stream->level_buf = level_buffer.data();
  stream->level_buf_size = static_cast<std::uint32_t>(level_buffer.size());
  stream->next_in = to_isal_buffer(text);
  stream->avail_in = static_cast<std::uint32_t>(text.size());
  stream->next_out = to_isal_buffer(file);
  stream->avail_out = static_cast<std::uint32_t>(file.size());
  file.resize(isal_deflate_stateless(stream.get()) == COMP_OK ? stream->total_out : 0);
  // The pack replaces the only copy of each record.
  const std::string decoded_text = decompress_pack(file).value_or("");
  for (const StoreRecord& record : records) {
    if (!is_in_packed_area(record.key) || find_text(decoded_text, record.key) != record.text)
      return make_error(ErrorCode::InvalidArgument, "a pack cannot hold the record {}", record.key);
  }
  return file;
}

std::optional<std::string> find_packed_record(std::string_view file, std::string_view key) {
  const std::optional<std::string> pack_text = is_in_packed_area(key) ? decompress_pack(file) : std::nullopt;
  const std::optional<std::string_view> text = pack_text ? find_text(*pack_text, key) : std::nullopt;
  return text ? std::optional<std::string>(*text) : std::nullopt;
}

Result<> pack_records(StoreBackend& backend, std::vector<StoreRecord> records) {
  std::erase_if(records, [](const StoreRecord& record) { return record.text.size() > kMaxPackedRecordBytes; });
  std::ranges::sort(records, {}, &StoreRecord::key);
  records.erase(std::ranges::unique(records, {}, &StoreRecord::key).begin(), records.end());
  const auto get_size = [](const StoreRecord& record) { return record.key.size() + record.text.size(); };
  for (std::span<const StoreRecord> remaining = records; !remaining.empty();) {
    // A tenant that can enter a directory can read all records of its packs.
    const std::string directory = get_parent_path(remaining[0].key);
    std::size_t count = 1;
    for (std::size_t size = get_size(remaining[0]); count < remaining.size(); ++count) {
      size += get_size(remaining[count]);
      if (size > kPackTextBytes || get_parent_path(remaining[count].key) != directory) break;
    }
    RETURN_IF_ERROR(backend.write_pack(remaining.first(count)));
    remaining = remaining.subspan(count);
  }
  return {};
}

}  // namespace crossflow
