// The EVP interface of OpenSSL 3.0 can neither read nor set a chaining value.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "base/crypto/sha256.hpp"

#include <boost/endian/conversion.hpp>

#include "base/crypto/sha256_pair_kernel.hpp"

namespace crossflow {

Digest compute_sha256(ByteView bytes) {
  Sha256 hash;
  hash.update(bytes);
  return hash.finish();
}

Sha256::Sha256() { SHA256_Init(&context_); }

Sha256::Sha256(const Digest& chaining_value, std::uint64_t byte_count) : Sha256() {
  CROSSFLOW_CHECK(byte_count % kBlockBytes == 0);
  for (std::size_t index = 0; index < std::size(context_.h); ++index)
    context_.h[index] = boost::endian::load_big_u32(&chaining_value[4 * index]);
  count_blocks(byte_count / kBlockBytes);
}

void Sha256::update(ByteView bytes) { SHA256_Update(&context_, bytes.data(), bytes.size()); }

void Sha256::update_pair(Sha256& first, Sha256& second, ByteView bytes) {
  static const Sha256PairKernel kernel = find_sha256_pair_kernel();
  const std::size_t head_bytes = (kBlockBytes - first.context_.num) % kBlockBytes;
  if (kernel != nullptr && first.context_.num == second.context_.num && bytes.size() > head_bytes) {
    first.update(bytes.first(head_bytes));
    second.update(bytes.first(head_bytes));
    const std::size_t block_count = (bytes.size() - head_bytes) / kBlockBytes;
    kernel(first.context_.h, second.context_.h, bytes.data() + head_bytes, block_count);
    first.count_blocks(block_count);
    second.count_blocks(block_count);
    bytes = bytes.subspan(head_bytes + block_count * kBlockBytes);
  }
  first.update(bytes);
  second.update(bytes);
}

std::optional<Digest> Sha256::get_chaining_value() const {
  if (context_.num != 0) return std::nullopt;
  Digest value;
  for (std::size_t index = 0; index < std::size(context_.h); ++index)
    boost::endian::store_big_u32(&value[4 * index], context_.h[index]);
  return value;
}

Digest Sha256::finish() {
  Digest digest;
  SHA256_Final(digest.data(), &context_);
  SHA256_Init(&context_);
  return digest;
}

void Sha256::count_blocks(std::uint64_t block_count) {
  const std::uint64_t bit_count = (std::uint64_t{context_.Nh} << 32) + context_.Nl + 8 * kBlockBytes * block_count;
  context_.Nl = static_cast<std::uint32_t>(bit_count);
  context_.Nh = static_cast<std::uint32_t>(bit_count >> 32);
}

}  // namespace crossflow
