#include "base/wire/packet.hpp"

#include <gtest/gtest.h>

#include "base/core/random.hpp"
#include "base/wire/control_packet.hpp"
#include "base/wire/handoff_report.hpp"

namespace crossflow {
namespace {

constexpr TimePoint kNow{100s};
constexpr DataHeader kHeader{.batch = {.block = {0x0102030405060708, 0x1112, 64, 0x2122},
                                       .row_mask = 0xf0,
                                       .destination = {0x31323334, true},
                                       .deadline = kNow - 2ms,
                                       .hop_count = 7,
                                       .is_express = true,
                                       .path_label = 9,
                                       .padding_bytes = 0x0151},
                             .handoff_id = 0x424344,
                             .coding_index = 3,
                             .report_request = ReportRequest::Mask,
                             .is_round_end = true};

Bytes encode_header(const DataHeader& header, TimePoint now = kNow) {
  Bytes bytes(kDataHeaderBytes, 0xff);
  encode_data_header(header, now, bytes.data());
  return bytes;
}

Bytes encode_packet(const ControlPacket& packet) {
  Bytes bytes(kMaxMtu);
  bytes.resize(encode_control_packet(packet, bytes.data()));
  return bytes;
}

TEST(PacketTypeTest, RejectsOtherVersionsAndUnknownTypes) {
  EXPECT_EQ(parse_packet_type(Bytes{0x23}), PacketType::Data);
  for (const Bytes& datagram : {Bytes{}, Bytes{0x03}, Bytes{0x13}, Bytes{0x2f}})
    EXPECT_FALSE(parse_packet_type(datagram));
}

TEST(DataHeaderTest, HasTheDocumentedLayoutAndNeedsNoCommonClock) {
  const Bytes bytes = encode_header(kHeader);
  EXPECT_EQ(to_hex(bytes), "0807060504030201f000000000000000343332314443420312112221feff4007098b005101000000000000");
  const auto parsed = parse_data_header(bytes.data(), kNow + 1h);
  ASSERT_TRUE(parsed);
  EXPECT_EQ(parsed->batch.deadline, kNow + 1h - 2ms);
  EXPECT_EQ(encode_header(*parsed, kNow + 1h), bytes);
}

TEST(DataHeaderTest, CarriesTheNameOfAMixture) {
  DataHeader header = kHeader;
  header.batch_mixture_count = 8;
  header.mixture = {0x61, {1, 2, 3, 4, 5, 6, 7, 8}};
  const Bytes bytes = encode_header(header);
  EXPECT_EQ(to_hex(ByteView(bytes).subspan(24)), "12f12221feff400709ab610102030405060708");
  const auto parsed = parse_data_header(bytes.data(), kNow);
  ASSERT_TRUE(parsed);
  EXPECT_EQ(parsed->get_padding_bytes(), 0);
  EXPECT_EQ(encode_header(*parsed), bytes);
}

TEST(DataHeaderTest, HandoffIdsContinueBeyondTheirModulus) {
  for (const std::uint64_t reference_id : {std::uint64_t{100}, 3 * std::uint64_t{kHandoffIdModulus}}) {
    for (const std::uint64_t id : {reference_id - 100, reference_id, reference_id + kMaxOpenHandoffs})
      EXPECT_EQ(expand_handoff_id(id % kHandoffIdModulus, reference_id), id);
  }
}

TEST(DataHeaderTest, SaturatesTheDeadline) {
  DataHeader header = kHeader;
  header.batch.deadline = TimePoint::max();
  EXPECT_EQ(parse_data_header(encode_header(header).data(), kNow)->batch.deadline, kNow + 32'767ms);
  header.batch.deadline = TimePoint::min();
  EXPECT_EQ(parse_data_header(encode_header(header).data(), kNow)->batch.deadline, kNow - 32'767ms);
}

TEST(DataHeaderTest, RejectsFieldsThatAreOutOfRange) {
  std::vector<DataHeader> headers(6, kHeader);
  headers[0].batch.row_mask = 0;
  headers[1].batch.block.generation_size = 0;
  headers[2].batch.block.generation_size = 65;
  headers[3].coding_index = 4;
  headers[4].is_mixed = true;
  headers[5].report_request = static_cast<ReportRequest>(3);
  for (const DataHeader& header : headers) EXPECT_FALSE(parse_data_header(encode_header(header).data(), kNow));
}

TEST(HandoffReportTest, ReadsBackEveryReportThatFits) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    Bytes buffer(seed);
    HandoffReportWriter writer(buffer);
    std::vector<HandoffReport> expected;
    for (bool has_room = true; has_room;) {
      const auto rank = static_cast<std::uint8_t>(1 + random.draw_below(63));
      const std::array<HandoffReport, 4> choices{{{}, {true}, {false, rank}, {false, rank, random()}}};
      const std::size_t choice = random.draw_below(choices.size());
      for (std::size_t count = choice < 2 ? random.draw_below(150) : 1; count > 0 && has_room; --count) {
        has_room = writer.append_report(choices[choice]);
        if (has_room) expected.push_back(choices[choice]);
      }
    }
    HandoffReportReader reader(writer.get_bytes());
    for (const HandoffReport& report : expected) ASSERT_EQ(reader.read_report(), report) << "seed " << seed;
    EXPECT_FALSE(reader.read_report());
  }
  EXPECT_FALSE(HandoffReportReader(Bytes{0xc1, 3, 2}).read_report());
}

TEST(ControlPacketTest, HasTheDocumentedLayout) {
  const Bytes reports{0x85, 0x41};
  const Bytes message{0xaa};
  const ControlPacket packet{
      true,
      Feedback{300, 1, 2, 3, 4, 5, 6, 7, 8, 9, {{{10, 11}, {12, 13}, {14, 15}}}, 16, reports, true},
      1,
      {{{2, 17, message}}}};
  const Bytes bytes = encode_packet(packet);
  EXPECT_EQ(to_hex(bytes), "07ac02010203040506070809000a0b0c0d0e0f000010028541021101aa");
  EXPECT_EQ(encode_packet(parse_control_packet(bytes).value()), bytes);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_EQ(parse_control_packet(ByteView(bytes).first(size)).has_value(), size == bytes.size() - 4) << size;
  }
}

TEST(ControlPacketTest, StaysWithinItsSizeBounds) {
  constexpr std::uint32_t kMax32 = ~0U;
  constexpr FragmentAcknowledgement kChannel{kMax32, ~0ULL};
  const Bytes payload(9000);
  const Feedback feedback{
      kMax32, kMax32, kMax32, kMax32, kMax32, kMax32, ~0ULL, kMax32, kMax32, kMax32, {kChannel, kChannel, kChannel},
      kMax32, payload};
  EXPECT_LE(encode_packet({.feedback = feedback}).size(),
            kMaxControlHeaderBytes + kMaxFeedbackFieldBytes + payload.size());
  EXPECT_LE(encode_packet({.fragment_count = 1, .fragments = {{{2, kMax32, payload}}}}).size(),
            kMaxControlHeaderBytes + kMaxFragmentHeaderBytes + payload.size());
}

TEST(ControlPacketTest, AcceptsUnknownChannelsAndRejectsTooManyFragments) {
  EXPECT_TRUE(parse_control_packet(Bytes{0, kWireChannelCount, 0, 0}));
  EXPECT_TRUE(parse_control_packet(Bytes(1 + 3 * kMaxFragmentsPerPacket)));
  EXPECT_FALSE(parse_control_packet(Bytes(4 + 3 * kMaxFragmentsPerPacket)));
}

}  // namespace
}  // namespace crossflow
