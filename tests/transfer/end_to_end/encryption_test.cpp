// Streams that only the ground can read.
#include <set>
#include <utility>

#include "tests/transfer/transfer_network.hpp"
#include "transfer/format/stream_envelope.hpp"

namespace crossflow {
namespace {

const StreamPrivateKey kGroundKey{{0, 1}};

/// Records all symbols between the source and the ground, and drops a tenth of the batches.
struct Eavesdropper {
  explicit Eavesdropper(TransferNetwork& network) {
    network.batch_filter = [this, &network](SymbolBatch& batch) -> std::optional<Duration> {
      for (const Symbol& symbol : batch.symbols) traffic += as_string_view(symbol.get_bytes());
      (batch.header.is_ciphertext ? ciphertext_batch_count : plaintext_batch_count) += 1;
      return network.random.draw_below(10) == 0 ? std::nullopt : std::optional(0s);
    };
  }

  /// Returns how many of the file's names, and of 32 bytes in each 5,000 of its contents, are in the traffic.
  [[nodiscard]] std::size_t count_leaks(const TestFile& file) const {
    std::size_t count = 0;
    for (const std::string& name : {file.tenant, file.file_id, file.name}) count += traffic.find(name) != traffic.npos;
    for (std::uint64_t offset = 0; offset + 32 <= file.size; offset += 5000) {
      Bytes sample(32);
      generate_content(file.seed, offset, sample);
      count += traffic.find(as_string_view(sample)) != traffic.npos;
    }
    return count;
  }

  std::string traffic;
  std::size_t ciphertext_batch_count = 0;
  std::size_t plaintext_batch_count = 0;
};

TEST(EncryptionTest, SymbolsHoldNoPlaintextAndOnlyThoseAreMarkedAsCiphertext) {
  for (const bool is_encrypted : {true, false}) {
    TransferNetwork network({.ground_key = is_encrypted ? std::optional(kGroundKey) : std::nullopt});
    const Eavesdropper eavesdropper(network);
    const TestFile file = network.submit_file({.file_id = "secret-scene"});
    ASSERT_TRUE(network.deliver_file(file));
    EXPECT_GT(network.get_sender().get_counters().repair_symbols, 0);
    EXPECT_EQ(is_encrypted ? eavesdropper.plaintext_batch_count : eavesdropper.ciphertext_batch_count, 0);
    if (is_encrypted) {
      EXPECT_EQ(eavesdropper.count_leaks(file), 0);
    } else {
      EXPECT_GT(eavesdropper.count_leaks(file), 190);
    }
  }
}

TEST(EncryptionTest, ChangedByteIsNeverReleased) {
  // In the flag, the tag, each field of the envelope, in the header, the manifest, the contents and the last symbol.
  for (const std::size_t offset : {0, 9, 16, 17, 18, 20, 30, 60, 80, 240, 270, 1000, 3100}) {
    TransferNetwork network({.ground_key = kGroundKey});
    network.batch_filter = [offset, is_changed = false](SymbolBatch& batch) mutable {
      if (!std::exchange(is_changed, true)) batch.symbols.at(offset / 1408).data()[offset % 1408] ^= 0x80;
      return 0s;
    };
    EXPECT_TRUE(network.deliver_file(network.submit_file({.size = 3000}))) << offset;
    EXPECT_EQ(network.sum_counter(&ReceiverCounters::corrupt_segments), 1) << offset;
  }
}

TEST(EncryptionTest, AnyChangedBitOrContextGivesAnotherKeystream) {
  const auto keys = std::make_shared<const StreamKeys>(TrafficSecret{1});
  const StreamHeader header{.segmentation = {4096, 4096}, .generation_size = 1};
  constexpr std::size_t kSymbolBytes = kGenerationPrefixBytes + 64;
  std::set<Bytes> keystream_blocks;
  const auto encrypt = [&](std::uint8_t envelope_byte, std::size_t generation_index, const Bytes& plaintext) {
    const StreamCipher cipher(keys, Bytes{envelope_byte}, header, kSymbolBytes);
    Bytes symbol(kSymbolBytes);
    const MutableByteView view(symbol);
    const MutableByteView body = view.subspan(kGenerationPrefixBytes);
    std::ranges::copy(plaintext, body.begin());
    cipher.encrypt_generation(generation_index, {view.first(22), view.first(0), view.subspan(22)});
    Bytes keystream(body.size());
    std::ranges::transform(body, plaintext, keystream.begin(), std::bit_xor());
    for (std::size_t offset = 0; offset < keystream.size(); offset += 16)
      keystream_blocks.insert(to_bytes(ByteView(keystream).subspan(offset, 16)));
    cipher.decrypt_generation(generation_index, {view});
    EXPECT_EQ(to_bytes(body), plaintext);
  };
  encrypt(1, 1, Bytes(64));
  encrypt(1, 1, Bytes(64));
  EXPECT_EQ(keystream_blocks.size(), 4);
  encrypt(2, 1, Bytes(64));
  encrypt(1, 2, Bytes(64));
  for (std::size_t bit = 0; bit < 512; ++bit) {
    Bytes damaged(64);
    damaged[bit / 8] = static_cast<std::uint8_t>(1 << bit % 8);
    encrypt(1, 1, damaged);
  }
  EXPECT_EQ(keystream_blocks.size(), 4 * (3 + 512));
}

TEST(EncryptionTest, StreamWaitsForAKeyThatArrivesLate) {
  TransferNetwork network;
  Receiver& receiver = *network.grounds[0].receiver;
  receiver.set_stream_keys({}, /*is_complete=*/false, network.now);
  const TestFile file = network.submit_file();
  EXPECT_FALSE(is_final(network.run_until_final(file, 30s)));
  receiver.set_stream_keys({}, /*is_complete=*/false, network.now);
  receiver.set_stream_keys({}, /*is_complete=*/true, network.now);
  network.sent_symbols = 0;
  receiver.set_stream_keys({{derive_public_key(kGroundKey), kGroundKey}}, /*is_complete=*/true, network.now);
  EXPECT_TRUE(network.deliver_file(file));
  EXPECT_EQ(network.sent_symbols, 0);
}

TEST(EncryptionTest, FileIsDeliveredAfterTheGroundHasLostItsKey) {
  TransferNetwork network;
  const TestFile file = network.submit_file();
  ASSERT_TRUE(network.run_until_sent(file, 0.4));
  const StreamPrivateKey new_key{{2, 2}};
  network.settings.ground_key = new_key;
  network.restart_all_grounds();
  EXPECT_FALSE(is_final(network.run_until_final(file, 30s)));
  network.start_encryption();
  for (int refresh = 0; refresh < 2; ++refresh)
    network.grounds[0].receiver->set_stream_keys({{derive_public_key(new_key), new_key}}, true, network.now);
  EXPECT_TRUE(network.deliver_file(file));
  EXPECT_GT(network.sum_counter(&ReceiverCounters::unknown_key_segments), 0);
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::corrupt_segments), 0);
}

TEST(EncryptionTest, StreamThatIsOpenButUnsentGetsTheFirstKey) {
  TransferNetwork network({.ground_key = std::nullopt});
  const Eavesdropper eavesdropper(network);
  const std::size_t symbols_per_step = std::exchange(network.settings.symbols_per_step, 0);
  const TestFile file = network.submit_file({.file_id = "secret-scene"});
  network.run_for(1s);
  ASSERT_TRUE(network.get_sender().get_flows()[0].is_ready);
  network.settings.ground_key = kGroundKey;
  network.restart_all_grounds();
  network.start_encryption();
  network.settings.symbols_per_step = symbols_per_step;
  EXPECT_TRUE(network.deliver_file(file));
  EXPECT_EQ(eavesdropper.plaintext_batch_count, 0);
}

TEST(EncryptionTest, EachSizeAroundTheEndOfAGenerationIsDelivered) {
  TransferNetwork network({.sender = {.generation_size = 1}});
  for (std::uint64_t size = 2400; size < 2600; ++size)
    ASSERT_TRUE(network.deliver_file(network.submit_file({.file_id = std::to_string(size), .size = size}))) << size;
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::corrupt_segments), 0);
}

TEST(EncryptionTest, SpilledSegmentsAreDecrypted) {
  TransferNetwork network({.intake = {}, .receiver = {.max_assembly_bytes = 100'000}, .ground_key = kGroundKey});
  EXPECT_TRUE(network.deliver_file(network.submit_file({.size = 3'000'000})));
  EXPECT_GT(network.sum_counter(&ReceiverCounters::spilled_bytes), 1'000'000);
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::corrupt_segments), 0);
}

TEST(EncryptionTest, EnvelopeMayExceedTheSmallestSymbol) {
  for (const std::size_t generation_size : {1, 64}) {
    for (const bool has_payload : {true, false}) {
      TransferNetwork network(
          {.sender = {.symbol_format = {kMinMtu, has_payload}, .generation_size = generation_size}});
      std::size_t max_envelope_bytes = 0;
      network.batch_filter = [&](SymbolBatch& batch) {
        if (has_payload && batch.header.block.generation_index == 0 && batch.header.block.repair_seed == 0 &&
            (batch.header.row_mask & 1) != 0) {
          const ByteView start = batch.symbols.front().get_bytes().subspan(kGenerationPrefixBytes);
          max_envelope_bytes = std::max(max_envelope_bytes, find_envelope_size(start).value());
        }
        return 0s;
      };
      EXPECT_TRUE(network.deliver_file(network.submit_file(
          {.file_id = std::string(kMaxIdentifierBytes, 'f'), .tenant = std::string(kMaxIdentifierBytes, 't')})));
      EXPECT_EQ(kGenerationPrefixBytes + max_envelope_bytes > SymbolFormat{kMinMtu}.get_symbol_bytes(), has_payload);
    }
  }
}

}  // namespace
}  // namespace crossflow
