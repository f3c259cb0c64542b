#include "base/wire/packet.hpp"

#include <cstring>

#include "base/wire/little_endian.hpp"

namespace crossflow {
namespace {

enum DataHeaderOffset : std::uint8_t {
  kStreamId = 0,
  kRowMask = 8,
  kDestination = 16,
  kHandoffIdAndCodingIndex = 20,
  kCodingIndex = 23,
  kGenerationIndexAndMixtureCount = 24,
  kRepairSeed = 26,
  kDeadline = 28,
  kGenerationSize = 30,
  kHopCount = 31,
  kPathLabel = 32,
  kFlags = 33,
  // A mixture has a name and no padding, so these overlap.
  kBasisSeed = 34,
  kMixtureVector = 35,
  kPadding = 35
};
static_assert(kMixtureVector + sizeof(MixtureVector) == kDataHeaderBytes);

constexpr unsigned kNodeIdFlag = 1;
constexpr unsigned kExpressFlag = 2;
constexpr unsigned kMixedFlag = 4;
constexpr unsigned kRoundEndFlag = 8;
constexpr unsigned kBackToBackFlag = 16;
constexpr unsigned kMixtureBatchFlag = 32;
constexpr unsigned kReportRequestShift = 6;
/// In the bits above the generation index, unless those hold a mixture count.
constexpr unsigned kPartialFlag = 1;

constexpr Duration kMaxRemainingTime = 32'767ms;

}  // namespace

void encode_data_header(const DataHeader& header, TimePoint now, std::uint8_t* output) {
  const BatchHeader& batch = header.batch;
  const Duration remaining_time = std::clamp(batch.deadline, now - kMaxRemainingTime, now + kMaxRemainingTime) - now;
  store_little_endian<std::uint64_t>(output + kStreamId, batch.block.stream_id);
  store_little_endian<std::uint64_t>(output + kRowMask, batch.row_mask);
  store_little_endian<std::uint32_t>(output + kDestination, batch.destination.value);
  store_little_endian<std::uint32_t>(output + kHandoffIdAndCodingIndex,
                                     header.handoff_id % kHandoffIdModulus + header.coding_index * kHandoffIdModulus);
  const std::size_t upper_bits =
      header.batch_mixture_count > 0 ? header.batch_mixture_count - 1U : (header.is_partial ? kPartialFlag : 0);
  store_little_endian<std::uint16_t>(
      output + kGenerationIndexAndMixtureCount,
      batch.block.generation_index % kMaxGenerationCount + upper_bits * kMaxGenerationCount);
  store_little_endian<std::uint16_t>(output + kRepairSeed, batch.block.repair_seed);
  store_little_endian<std::int16_t>(output + kDeadline, static_cast<std::int16_t>(remaining_time / 1ms));
  output[kGenerationSize] = batch.block.generation_size;
  output[kHopCount] = batch.hop_count;
  output[kPathLabel] = batch.path_label;
  output[kFlags] = (batch.destination.is_node_id ? kNodeIdFlag : 0) | (batch.is_express ? kExpressFlag : 0) |
                   (header.is_mixed ? kMixedFlag : 0) | (header.is_round_end ? kRoundEndFlag : 0) |
                   (header.is_back_to_back ? kBackToBackFlag : 0) |
                   (header.batch_mixture_count > 0 ? kMixtureBatchFlag : 0) |
                   static_cast<unsigned>(header.report_request) << kReportRequestShift;
  if (header.has_mixture()) {
    output[kBasisSeed] = header.mixture.basis_seed;
    std::ranges::copy(header.mixture.vector, output + kMixtureVector);
  } else {
    output[kBasisSeed] = 0;
    store_little_endian<std::uint64_t>(output + kPadding, batch.padding_bytes);
  }
}

std::optional<DataHeader> parse_data_header(const std::uint8_t* input, TimePoint now) {
  std::optional<DataHeader> header(std::in_place);
  BatchHeader& batch = header->batch;
  const unsigned flags = input[kFlags];
  const auto handoff_field = load_little_endian<std::uint32_t>(input + kHandoffIdAndCodingIndex);
  const auto generation_field = load_little_endian<std::uint16_t>(input + kGenerationIndexAndMixtureCount);
  batch.block.stream_id = load_little_endian<std::uint64_t>(input + kStreamId);
  batch.block.generation_index = generation_field % kMaxGenerationCount;
  batch.block.generation_size = input[kGenerationSize];
  batch.block.repair_seed = load_little_endian<std::uint16_t>(input + kRepairSeed);
  batch.row_mask = load_little_endian<std::uint64_t>(input + kRowMask);
  batch.destination = {load_little_endian<std::uint32_t>(input + kDestination), (flags & kNodeIdFlag) != 0};
  batch.deadline = now + load_little_endian<std::int16_t>(input + kDeadline) * 1ms;
  batch.hop_count = input[kHopCount];
  batch.is_express = (flags & kExpressFlag) != 0;
  batch.path_label = input[kPathLabel];
  header->handoff_id = handoff_field % kHandoffIdModulus;
  header->coding_index = static_cast<std::uint8_t>(handoff_field / kHandoffIdModulus);
  header->report_request = static_cast<ReportRequest>(flags >> kReportRequestShift);
  header->is_mixed = (flags & kMixedFlag) != 0;
  header->is_round_end = (flags & kRoundEndFlag) != 0;
  header->is_back_to_back = (flags & kBackToBackFlag) != 0;
  if ((flags & kMixtureBatchFlag) != 0) {
    header->batch_mixture_count = generation_field / kMaxGenerationCount + 1;
  } else {
    header->is_partial = header->is_mixed && (generation_field / kMaxGenerationCount & kPartialFlag) != 0;
  }
  if (header->has_mixture()) {
    header->mixture.basis_seed = input[kBasisSeed];
    std::copy_n(input + kMixtureVector, sizeof(MixtureVector), header->mixture.vector.begin());
  } else {
    batch.padding_bytes = load_little_endian<std::uint16_t>(input + kPadding);
  }

  const bool is_valid = batch.row_mask != 0 && batch.block.generation_size >= 1 &&
                        batch.block.generation_size <= kMaxGenerationSymbols &&
                        header->report_request <= ReportRequest::Mask &&
                        (header->is_mixed ? header->report_request == ReportRequest::Rank
                                          : header->coding_index < header->get_handoff_size());
  if (!is_valid) header.reset();
  return header;
}

EncodedDataHeader make_row_header(const EncodedDataHeader& first, std::size_t offset, bool is_round_end) {
  EncodedDataHeader header = first;
  header[kCodingIndex] = static_cast<std::uint8_t>(first[kCodingIndex] + offset);
  header[kFlags] =
      (first[kFlags] & ~kRoundEndFlag) | (offset > 0 ? kBackToBackFlag : 0) | (is_round_end ? kRoundEndFlag : 0);
  return header;
}

bool is_row_header(const EncodedDataHeader& header, const EncodedDataHeader& first, std::size_t offset) {
  const auto is_equal = [&](std::size_t begin, std::size_t end) {
    return std::memcmp(&header[begin], &first[begin], end - begin) == 0;
  };
  return header[kCodingIndex] == first[kCodingIndex] + offset &&
         (header[kFlags] | kRoundEndFlag) == (first[kFlags] | kRoundEndFlag | kBackToBackFlag) &&
         is_equal(0, kCodingIndex) && is_equal(kCodingIndex + 1, kFlags) && is_equal(kFlags + 1, kDataHeaderBytes);
}

bool has_round_end(const EncodedDataHeader& header) { return (header[kFlags] & kRoundEndFlag) != 0; }

bool restore_padding(const DataHeader& header, const SymbolFormat& format, std::size_t datagram_bytes, Symbol& symbol) {
  if (header.batch.padding_bytes >= format.get_symbol_bytes()) return false;
  const std::size_t stored_bytes = std::min(symbol.size(), format.get_symbol_bytes() - header.get_padding_bytes());
  std::ranges::fill(symbol.get_bytes().subspan(stored_bytes), 0);
  return datagram_bytes == kFramingBytes + stored_bytes;
}

}  // namespace crossflow
