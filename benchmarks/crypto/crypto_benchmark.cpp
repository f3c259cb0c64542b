#include <benchmark/benchmark.h>

#include "base/crypto/sha256.hpp"
#include "base/crypto/stream_keys.hpp"
#include "fleet/authority/certificate_authority.hpp"

namespace crossflow {
namespace {

const CertificateSubject kSubject{{1, Role::Ground, "ground-0"}};

std::unique_ptr<Credentials> make_ground_credentials() {
  return make_credentials(CertificateAuthority::create().issue_credentials(kSubject).value()).value();
}

void seal_packet(benchmark::State& state, CipherBackend backend) {
  const auto cipher = make_packet_cipher({}, backend);
  const Bytes header(12);
  const Bytes plaintext(state.range(0));
  Bytes sealed(plaintext.size() + kPacketTagBytes);
  std::uint64_t packet_number = 0;
  for (auto _ : state) cipher->seal(packet_number++, header, plaintext, sealed.data());
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK_CAPTURE(seal_packet, fastest, CipherBackend::Fastest)->Arg(1444)->Arg(8944);
BENCHMARK_CAPTURE(seal_packet, portable, CipherBackend::Portable)->Arg(1444)->Arg(8944);

void open_packet(benchmark::State& state, CipherBackend backend) {
  const auto cipher = make_packet_cipher({}, backend);
  const Bytes header(12);
  Bytes plaintext(state.range(0));
  Bytes sealed(plaintext.size() + kPacketTagBytes);
  cipher->seal(0, header, plaintext, sealed.data());
  for (auto _ : state) CROSSFLOW_CHECK(cipher->open(0, header, sealed, plaintext.data()));
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK_CAPTURE(open_packet, fastest, CipherBackend::Fastest)->Arg(1444)->Arg(8944);
BENCHMARK_CAPTURE(open_packet, portable, CipherBackend::Portable)->Arg(1444)->Arg(8944);

/// A packet of ciphertext at MTU 1500, whose symbol is the associated data.
void authenticate_symbol(benchmark::State& state, CipherBackend backend) {
  const auto cipher = make_packet_cipher({}, backend);
  const Bytes symbol(1408);
  const Bytes header(43);
  Bytes sealed(header.size() + kPacketTagBytes);
  std::uint64_t packet_number = 0;
  for (auto _ : state) cipher->seal(packet_number++, symbol, header, sealed.data());
}
BENCHMARK_CAPTURE(authenticate_symbol, fastest, CipherBackend::Fastest);
BENCHMARK_CAPTURE(authenticate_symbol, vaes, CipherBackend::Vaes);
BENCHMARK_CAPTURE(authenticate_symbol, portable, CipherBackend::Portable);

/// A generation of 64 symbols at MTU 1500, in the cache.
void encrypt_and_decrypt_generation(benchmark::State& state, CipherBackend backend) {
  std::vector<Bytes> symbols(64, Bytes(1408));
  std::vector<MutableByteView> pieces(symbols.begin(), symbols.end());
  pieces.front() = pieces.front().subspan(1 + kSivTagBytes);  // The generation's prefix.
  for (auto _ : state)
    CROSSFLOW_CHECK(decrypt_gcm_siv({1}, {1}, encrypt_gcm_siv({1}, {1}, pieces, backend), pieces, backend));
  state.SetBytesProcessed(state.iterations() * 64 * 1408);
}
BENCHMARK_CAPTURE(encrypt_and_decrypt_generation, fastest, CipherBackend::Fastest);
BENCHMARK_CAPTURE(encrypt_and_decrypt_generation, portable, CipherBackend::Portable);

void hash_bytes(benchmark::State& state) {
  const Bytes bytes(state.range(0));
  for (auto _ : state) benchmark::DoNotOptimize(compute_sha256(bytes));
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK(hash_bytes)->Arg(64)->Arg(1 << 20);

/// The hashes of a file and of its segment, in pieces of the argument's size.
void hash_bytes_twice(benchmark::State& state) {
  const Bytes bytes(state.range(0));
  Sha256 first;
  Sha256 second;
  Sha256::update_pair(first, second, ByteView(bytes).first(1));  // Pieces start inside a block.
  for (auto _ : state) Sha256::update_pair(first, second, bytes);
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK(hash_bytes_twice)->Arg(1408)->Arg(1 << 20);

void complete_handshake(benchmark::State& state) {
  const auto credentials = make_ground_credentials();
  for (auto _ : state) {
    auto sender = credentials->start_handshake(true, 1400, 0, {});
    auto receiver = credentials->start_handshake(false, 1400, 0, {});
    for (; const auto datagram = sender->poll_datagram({}); std::swap(sender, receiver)) {
      receiver->handle_datagram(*datagram, {});
    }
    CROSSFLOW_CHECK(sender->get_state() == HandshakeState::Established);
  }
}
BENCHMARK(complete_handshake);

void sign_receipt(benchmark::State& state) {
  const auto credentials = make_ground_credentials();
  const Bytes message(200);
  for (auto _ : state) benchmark::DoNotOptimize(credentials->sign(SignaturePurpose::Receipt, message));
}
BENCHMARK(sign_receipt);

void verify_receipt(benchmark::State& state) {
  const auto credentials = make_ground_credentials();
  const Bytes message(200);
  const Bytes signature = credentials->sign(SignaturePurpose::Receipt, message);
  for (auto _ : state) {
    CROSSFLOW_CHECK(credentials->verify(SignaturePurpose::Receipt, message, signature, credentials->get_certificate()));
  }
}
BENCHMARK(verify_receipt);

void issue_certificate(benchmark::State& state) {
  const auto authority = CertificateAuthority::create();
  for (auto _ : state) CROSSFLOW_CHECK(authority.issue_credentials(kSubject));
}
BENCHMARK(issue_certificate);

}  // namespace
}  // namespace crossflow
