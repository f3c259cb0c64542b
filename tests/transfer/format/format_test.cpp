// The parsers of the transfer formats, and receipts that must not delete a file.
#include "base/crypto/sha256.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "tests/transfer/transfer_network.hpp"
#include "transfer/format/receipt.hpp"
#include "transfer/format/status_format.pb.h"
#include "transfer/format/stream_envelope.hpp"
#include "transfer/format/stream_header.hpp"

namespace crossflow {
namespace {

TEST(ManifestTest, RoundTripsAndChecksHash) {
  const Manifest manifest{"a/b.raw", {250, 100}, {1}, {{2}, {3}, {4}}, {{"band", "red"}}};
  const Bytes encoded = encode_manifest(manifest);
  EXPECT_EQ(parse_manifest(encoded, compute_sha256(encoded)).value(), manifest);
  EXPECT_EQ(parse_manifest(encoded, Digest{}).error().code, ErrorCode::Corrupt);
}

TEST(ManifestTest, RejectsInconsistentFields) {
  const Manifest manifests[] = {{"../x", {1, 1}}, {"x", {1, 0}}, {"x", {10'001, 1}}, {"x", {3, 1}, {}, {{1}, {2}}}};
  for (const Manifest& manifest : manifests) {
    const Bytes encoded = encode_manifest(manifest);
    EXPECT_FALSE(parse_manifest(encoded, compute_sha256(encoded)));
  }
}

TEST(ManifestTest, LargestFileFitsEveryLimit) {
  const Segmentation segmentation{kMaxFileBytes,
                                  select_segment_bytes(kMaxFileBytes, IntakeSettings{}.min_segment_bytes)};
  ASSERT_TRUE(segmentation.is_valid());
  const Bytes manifest = encode_manifest({std::string(kMaxFileNameBytes, 'n'),
                                          segmentation,
                                          {},
                                          std::vector<Digest>(kMaxStoredSegmentCount),
                                          {{"", std::string(kMaxMetadataBytes, 'v')}}});
  EXPECT_LE(manifest.size(), kMaxManifestBytes);
  EXPECT_LT(segmentation.segment_bytes + kMaxManifestBytes,
            kMaxStreamGenerations *
                (kMaxGenerationSymbols * SymbolFormat{kMinMtu}.get_symbol_bytes() - kGenerationPrefixBytes));
}

StreamHeader make_largest_header() {
  return {.key = {{std::string(kMaxIdentifierBytes, 't'), std::string(kMaxIdentifierBytes, 'f')}, {1}},
          .source_id = ~NodeId{0},
          .source_name = std::string(64, 's'),
          .accept_time = WallTime(1s),
          .segmentation = {kMaxFileBytes, kMaxSegmentBytes},
          .generation_size = kMaxGenerationSymbols,
          .manifest_bytes = kMaxManifestBytes,
          .epoch = 1,
          .upload_id = 1};
}

TEST(StreamHeaderTest, LargestHeaderFitsSmallestSymbolAndRejectsTruncation) {
  const Bytes encoded = encode_stream_header(make_largest_header());
  EXPECT_LE(encoded.size(), SymbolFormat{kMinMtu}.get_symbol_bytes());
  EXPECT_EQ(parse_stream_header(encoded).value().header, make_largest_header());
  for (std::size_t size = 0; size < encoded.size(); ++size)
    EXPECT_FALSE(parse_stream_header(ByteView(encoded).first(size)));
}

TEST(StreamHeaderTest, RejectsFieldsOutOfRange) {
  const std::function<void(StreamHeader&)> edits[] = {
      [](StreamHeader& header) { header.key.file.tenant = ".."; },
      [](StreamHeader& header) { header.key.file.file_id = "a/b"; },
      [](StreamHeader& header) { header.segmentation.segment_bytes = 0; },
      [](StreamHeader& header) { header.segment_index = 1; },
      [](StreamHeader& header) { header.generation_size = 0; },
      [](StreamHeader& header) { ++header.generation_size; },
      [](StreamHeader& header) { header.manifest_bytes = 0; },
      [](StreamHeader& header) { ++header.manifest_bytes; }};
  for (const auto& edit_header : edits) {
    StreamHeader header = make_largest_header();
    edit_header(header);
    EXPECT_FALSE(parse_stream_header(encode_stream_header(header)));
  }
}

TEST(QueryTest, CountsMalformedQueriesAndDoesNotReply) {
  TransferNetwork network;
  status_format::Query query;
  query.mutable_file()->set_tenant("..");
  query.mutable_file()->set_is_cancellation(true);
  network.grounds[0].receiver->handle_queries({1}, {encode_protobuf(query), Bytes{0xff}}, network.now);
  network.run_for(1s);
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::malformed_queries), 2);
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::replies), 0);
}

/// The file has been sent, but none of its data has arrived.
class ReceiptTest : public testing::Test {
 protected:
  ReceiptTest() {
    network.batch_filter = [](SymbolBatch&) { return std::nullopt; };
    network.run_for(1s);
  }

  DeliveryKey get_delivery_key() { return {file.get_key(), network.get_status(file).manifest_hash}; }
  const Credentials& get_ground_credentials() { return *network.grounds[0].credentials; }

  static status_format::Reply make_reply(const DeliveryKey& key, const Credentials& signer,
                                         DeliveryOutcome outcome = DeliveryOutcome::Released,
                                         SignaturePurpose purpose = SignaturePurpose::Receipt) {
    const ReceiptEntry entry{compute_file_digest(key), outcome};
    const Bytes statement = encode_receipt_statement({&entry, 1});
    status_format::Reply reply;
    reply.set_ground_node(signer.get_identity().id);
    reply.mutable_receipt()->set_statement(to_field(statement));
    reply.mutable_receipt()->set_signature(to_field(signer.sign(purpose, statement)));
    reply.mutable_receipt()->set_certificate(to_field(signer.get_certificate()));
    return reply;
  }

  bool is_file_kept_after(const status_format::Reply& reply) {
    network.get_sender().handle_reply(encode_protobuf(reply), network.now);
    network.run_for(1s);
    return !is_final(network.get_status(file).state) && network.sources[0].spool->get_usage().file_count == 1;
  }

  TransferNetwork network;
  TestFile file = network.submit_file({.size = 10'000});
};

TEST_F(ReceiptTest, ValidReceiptDeletesFileOnce) {
  const status_format::Reply reply = make_reply(get_delivery_key(), get_ground_credentials());
  EXPECT_FALSE(is_file_kept_after(reply));
  EXPECT_FALSE(is_file_kept_after(reply));
  EXPECT_EQ(network.finished_file_ids.size(), 1);
}

TEST_F(ReceiptTest, RejectsSignersWithoutAuthority) {
  const NodeIdentity ground = get_ground_credentials().get_identity();
  const std::unique_ptr<Credentials> signers[] = {make_simulated_credentials({7, Role::Satellite, "sat-7"}),
                                                  make_simulated_credentials({8, Role::Station, "station-8"}),
                                                  make_simulated_credentials(ground, {.authority_id = 1})};
  for (const auto& signer : signers) EXPECT_TRUE(is_file_kept_after(make_reply(get_delivery_key(), *signer)));
  network.sources[0].credentials->add_revoked(ground.id);
  EXPECT_TRUE(is_file_kept_after(make_reply(get_delivery_key(), get_ground_credentials())));
  EXPECT_EQ(network.get_sender().get_counters().rejected_replies, 4);
}

TEST_F(ReceiptTest, RejectsForgedSignatures) {
  EXPECT_TRUE(is_file_kept_after(
      make_reply(get_delivery_key(), get_ground_credentials(), DeliveryOutcome::Released, SignaturePurpose::Release)));
  status_format::Reply reply = make_reply(get_delivery_key(), get_ground_credentials(), DeliveryOutcome::Conflict);
  reply.mutable_receipt()->mutable_statement()->back() = static_cast<char>(DeliveryOutcome::Released);
  EXPECT_TRUE(is_file_kept_after(reply));
  reply.mutable_receipt()->clear_signature();
  EXPECT_TRUE(is_file_kept_after(reply));
  reply.mutable_receipt()->clear_certificate();
  EXPECT_TRUE(is_file_kept_after(reply));
  network.batch_filter = nullptr;
  EXPECT_TRUE(network.deliver_file(file));
}

TEST_F(ReceiptTest, IgnoresReplayedReceiptsOfOtherFiles) {
  const DeliveryKey key = get_delivery_key();
  const DeliveryKey other_keys[] = {{{"beta", key.file.file_id}, key.manifest_hash},
                                    {{key.file.tenant, "other"}, key.manifest_hash},
                                    {key.file, Digest{1}}};
  for (const DeliveryKey& other_key : other_keys)
    EXPECT_TRUE(is_file_kept_after(make_reply(other_key, get_ground_credentials())));
}

}  // namespace
}  // namespace crossflow
