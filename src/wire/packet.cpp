#include "wire/packet.hpp"

#include "wire/little_endian.hpp"

namespace crossflow {
namespace {

enum DataHeaderOffset : std::uint8_t {
  kStreamId = 0,
  kRowMask = 8,
  kRepairSeed = 16,
  kDestination = 20,
  kHandoffId = 24,
  kGenerationIndex = 28,
  kDeadline = 30,
  kCodingIndex = 32,
  kGenerationSize = 34,
  kHopCount = 35,
  kCoding = 36,
  kFlags = 37,
  kReserved = 38
};

constexpr unsigned kNodeIdFlag = 1;
constexpr unsigned kExpressFlag = 2;
constexpr unsigned kMixtureFlag = 4;
constexpr unsigned kRoundEndFlag = 8;
constexpr unsigned kBackToBackFlag = 16;

constexpr Duration kMaxRemainingTime = 32'767ms;

}  // namespace

void encode_data_header(const DataHeader& header, TimePoint now, std::uint8_t* output) {
  const BatchHeader& batch = header.batch;
  const Duration remaining_time = std::clamp(batch.deadline, now - kMaxRemainingTime, now + kMaxRemainingTime) - now;
  store_little_endian<std::uint64_t>(output + kStreamId, batch.block.stream_id);
  store_little_endian<std::uint64_t>(output + kRowMask, batch.row_mask);
  store_little_endian<std::uint32_t>(output + kRepairSeed, batch.block.repair_seed);
  store_little_endian<std::uint32_t>(output + kDestination, batch.destination.value);
  store_little_endian<std::uint32_t>(output + kHandoffId, header.handoff_id);
  store_little_endian<std::uint16_t>(output + kGenerationIndex, batch.block.generation_index);
  store_little_endian<std::int16_t>(output + kDeadline, static_cast<std::int16_t>(remaining_time / 1ms));
  store_little_endian<std::uint16_t>(output + kCodingIndex, header.coding_index);
  output[kGenerationSize] = batch.block.generation_size;
  output[kHopCount] = batch.hop_count;
  output[kCoding] = static_cast<std::uint8_t>(header.coding);
  output[kFlags] = (batch.destination.is_node_id ? kNodeIdFlag : 0) | (batch.is_express ? kExpressFlag : 0) |
                   (header.is_mixture ? kMixtureFlag : 0) | (header.is_round_end ? kRoundEndFlag : 0) |
                   (header.is_back_to_back ? kBackToBackFlag : 0);
  std::memset(output + kReserved, 0, kDataHeaderBytes - kReserved);
}

std::optional<DataHeader> parse_data_header(const std::uint8_t* input, TimePoint now) {
  std::optional<DataHeader> header(std::in_place);
  BatchHeader& batch = header->batch;
  const unsigned flags = input[kFlags];
  batch.block.stream_id = load_little_endian<std::uint64_t>(input + kStreamId);
  batch.block.generation_index = load_little_endian<std::uint16_t>(input + kGenerationIndex);
  batch.block.generation_size = input[kGenerationSize];
  batch.block.repair_seed = load_little_endian<std::uint32_t>(input + kRepairSeed);
  batch.row_mask = load_little_endian<std::uint64_t>(input + kRowMask);
  batch.destination = {load_little_endian<std::uint32_t>(input + kDestination), (flags & kNodeIdFlag) != 0};
  batch.deadline = now + load_little_endian<std::int16_t>(input + kDeadline) * 1ms;
  batch.hop_count = input[kHopCount];
  batch.is_express = (flags & kExpressFlag) != 0;
  header->handoff_id = load_little_endian<std::uint32_t>(input + kHandoffId);
  header->coding_index = load_little_endian<std::uint16_t>(input + kCodingIndex);
  header->coding = static_cast<CodingMode>(input[kCoding]);
  header->is_mixture = (flags & kMixtureFlag) != 0;
  header->is_round_end = (flags & kRoundEndFlag) != 0;
  header->is_back_to_back = (flags & kBackToBackFlag) != 0;

  const bool is_valid = batch.row_mask != 0 && batch.block.generation_size >= 1 &&
                        batch.block.generation_size <= kMaxGenerationSymbols && header->coding <= CodingMode::None &&
                        (header->is_mixture ? header->coding == CodingMode::Recode
                                            : header->coding_index < std::popcount(batch.row_mask));
  if (!is_valid) header.reset();
  return header;
}

}  // namespace crossflow
