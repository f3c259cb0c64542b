// A faulty source sends a file to a receiver. Hashes and stream IDs are computed after the mutation of what they cover.
#include "base/crypto/sha256.hpp"
#include "base/wire/packet.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "mesh/link/link_types.hpp"
#include "tests/fuzz/targets/fuzz_host.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"
#include "tests/support/test_stores.hpp"
#include "transfer/format/status_format.pb.h"
#include "transfer/format/stream_envelope.hpp"
#include "transfer/ground/receiver.hpp"

namespace crossflow {
namespace {

constexpr SymbolFormat kFormat{kMinMtu};
constexpr std::size_t kSymbolBytes = kFormat.get_symbol_bytes();
constexpr std::uint32_t kGenerationSize = 4;

Bytes make_mutated_header(const StreamHeader& header, MessageMutator& mutator) {
  const Bytes encoded = encode_stream_header(header);
  Bytes mutated(encoded.begin() + sizeof(std::uint16_t), encoded.end());
  mutator.mutate_message(mutated);
  const std::size_t size = mutated.size();
  mutated.insert(mutated.begin(), {static_cast<std::uint8_t>(size >> 8), static_cast<std::uint8_t>(size)});
  return mutated;
}

/// Returns nullopt if a link would reject the result.
std::optional<DataHeader> mutate_batch_header(BatchHeader header, MessageMutator& mutator) {
  mutator.mutate_fields(header.row_mask, header.block.generation_index, header.block.generation_size,
                        header.block.repair_seed);
  std::array<std::uint8_t, kDataHeaderBytes> encoded;
  encode_data_header({header}, {}, encoded.data());
  return parse_data_header(encoded.data(), {});
}

class FaultySource {
 public:
  FaultySource(MessageMutator& mutator, bool is_encrypted) : mutator_(mutator) {
    const StreamPrivateKey ground_key{{0, 1}};
    receiver_.set_stream_keys({{derive_public_key(ground_key), ground_key}}, /*is_complete=*/true, now_);
    if (is_encrypted) sealer_ = require_value(StreamSealer::create({{0, 2}}, derive_public_key(ground_key)));
  }

  /// Returns whether the file was released.
  bool send_file(Segmentation segmentation) {
    const Bytes contents = generate_content(1, segmentation.file_size);
    const std::vector<ByteView> segments = split_buffer(ByteView(contents), segmentation.segment_bytes);
    Manifest manifest{"pass/image.tif", segmentation, compute_sha256(contents), {}, {{"band", "red"}}};
    if (segments.size() > 1)
      std::ranges::transform(segments, std::back_inserter(manifest.segment_hashes), compute_sha256);
    Bytes encoded_manifest = encode_manifest(manifest);
    mutator_.mutate_message(encoded_manifest);

    const DeliveryKey key{{"tenant", std::to_string(contents.size())}, compute_sha256(encoded_manifest)};
    for (std::uint32_t index = 0; index < segments.size(); ++index, encoded_manifest.clear()) {
      const StreamHeader header{.key = key,
                                .source_id = 1,
                                .source_name = "node-0",
                                .accept_time = kStartTime,
                                .segmentation = segmentation,
                                .segment_index = index,
                                .segment_hash = manifest.get_segment_hash(index),
                                .generation_size = kGenerationSize,
                                .manifest_bytes = static_cast<std::uint32_t>(encoded_manifest.size())};
      Bytes stream = make_mutated_header(header, mutator_);
      std::optional<StreamCipher> cipher;
      if (sealer_ && stream.size() < kSymbolBytes * kGenerationSize) {
        stream = sealer_->seal_envelope(stream);
        mutator_.mutate_message(stream);
        cipher.emplace(sealer_->get_keys(), stream, header, kSymbolBytes);
      }
      const std::uint64_t stream_id = compute_stream_id(stream);
      stream.insert(stream.end(), encoded_manifest.begin(), encoded_manifest.end());
      stream.insert(stream.end(), segments[index].begin(), segments[index].end());
      if (cipher) encrypt_stream(*cipher, stream);
      stream.resize(divide_rounding_up(stream.size(), kSymbolBytes) * kSymbolBytes);
      send_stream(stream_id, stream);
    }
    // Whatever was released must have a readable record.
    return require_value(store_->read_record(key.file)).has_value();
  }

  void advance_time(Duration duration) {
    now_ += duration;
    for (int round = 0; round < 3; ++round) {
      receiver_.poll(now_);
      host_.run_jobs(now_);
    }
    while (const auto reply = receiver_.poll_reply())
      CROSSFLOW_CHECK(reply->payload.size() <= kMaxLinkMessageBytes / 4);
  }

 private:
  static void encrypt_stream(const StreamCipher& cipher, Bytes& stream) {
    constexpr std::size_t kGenerationBytes = kGenerationSize * kSymbolBytes;
    for (std::size_t offset = 0; offset < stream.size(); offset += kGenerationBytes) {
      stream.insert(stream.begin() + static_cast<std::ptrdiff_t>(offset), kGenerationPrefixBytes, 0);
      const MutableByteView rest = MutableByteView(stream).subspan(offset);
      cipher.encrypt_generation(offset / kGenerationBytes, {rest.first(std::min(rest.size(), kGenerationBytes))});
    }
  }

  /// Generation 1 arrives before the header, and again after it.
  void send_stream(std::uint64_t stream_id, ByteView stream) {
    const std::vector<ByteView> generations = split_buffer(stream, kGenerationSize * kSymbolBytes);
    send_generation(stream_id, 1, generations[1]);
    for (std::size_t index = 0; index < generations.size(); ++index)
      send_generation(stream_id, index, generations[index]);
  }

  void send_generation(std::uint64_t stream_id, std::uint16_t index, ByteView bytes) {
    const std::vector<ByteView> rows = split_buffer(bytes, kSymbolBytes);
    const BatchHeader original{{stream_id, index, static_cast<std::uint8_t>(rows.size())}, make_low_mask(rows.size())};
    const std::optional<DataHeader> header = mutate_batch_header(original, mutator_);
    if (!header) return;
    SymbolBatch batch{header->batch};
    for (std::size_t row = 0; row < batch.get_symbol_count(); ++row) {
      std::ranges::copy(rows[row % rows.size()], batch.symbols.emplace_back(kSymbolBytes).data());
    }
    receiver_.handle_batch(std::move(batch), now_);

    status_format::Query query;
    query.mutable_stream()->set_stream_id(stream_id);
    query.mutable_stream()->set_needs_original_masks(true);
    receiver_.handle_queries({1}, {encode_protobuf(query)}, now_);
    advance_time(100ms);
  }

  MessageMutator& mutator_;
  std::shared_ptr<const StreamSealer> sealer_;
  TimePoint now_;
  FuzzHost host_{0, Role::Ground};
  SimulatedCatalog catalog_;
  std::unique_ptr<CatalogStore> store_ = open_test_store(catalog_, *host_.file_system);
  Receiver receiver_{{.symbol_format = kFormat, .max_assembly_bytes = 16 * kSymbolBytes},
                     *store_,
                     *host_.file_system,
                     host_.credentials,
                     host_.executor,
                     /*observer=*/nullptr,
                     /*seed=*/1,
                     now_};
};

bool run_stream_script(bool is_encrypted, MessageMutator& mutator) {
  FaultySource source(mutator, is_encrypted);
  const bool is_small_file_released = source.send_file({3'000, 4096});
  const bool is_large_file_released = source.send_file({7'000, 4096});
  source.advance_time(24h);  // Incomplete streams expire.
  return is_small_file_released && is_large_file_released;
}

}  // namespace

void add_stream_target(FuzzTargets& targets) {
  targets.push_back(
      make_script_target("segment_streams", /*max_skip_count=*/11, std::bind_front(run_stream_script, false)));
  targets.push_back(
      make_script_target("encrypted_streams", /*max_skip_count=*/11, std::bind_front(run_stream_script, true)));
}

}  // namespace crossflow
