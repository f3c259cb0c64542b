#include "transfer/format/stream_envelope.hpp"

#include <boost/endian/conversion.hpp>

namespace crossflow {
namespace {

enum EnvelopeOffset : std::uint8_t { kKeyId = 2, kEphemeralKey = 6, kTag = 38 };
static_assert(kTag + kSivTagBytes == kEnvelopeBytes);

constexpr std::uint16_t kEnvelopeFlag = 0x8000;
/// A source has one ephemeral key for each key of the ground. A forgotten one costs 0.1 ms.
constexpr std::size_t kMaxCachedSenderCount = 20'000;
/// Constant, because a restarted source must repeat its envelopes. Only the envelopes of one stream are equal.
constexpr SivNonce kEnvelopeNonce{};

SivNonce make_generation_nonce(std::uint64_t stream_id, std::size_t generation_index) {
  SivNonce nonce{};
  boost::endian::store_big_u64(nonce.data(), stream_id);
  boost::endian::store_big_u32(&nonce[sizeof stream_id], static_cast<std::uint32_t>(generation_index));
  return nonce;
}

SivTag read_tag(const std::uint8_t* bytes) {
  SivTag tag{};
  std::copy_n(bytes, tag.size(), tag.begin());
  return tag;
}

}  // namespace

StreamCipher::StreamCipher(std::shared_ptr<const StreamKeys> keys, ByteView envelope, const StreamHeader& header,
                           std::size_t symbol_bytes)
    : keys_(std::move(keys)),
      stream_id_(compute_stream_id(envelope)),
      layout_(make_stream_layout(header, envelope.size(), symbol_bytes)),
      encrypted_range_{envelope.size(), header.manifest_bytes + layout_.content.length} {
  layout_.generation_prefix_bytes = kGenerationPrefixBytes;
}

void StreamCipher::encrypt_generation(std::size_t generation_index, std::vector<MutableByteView> pieces) const {
  const MutableByteView prefix = trim_pieces(generation_index, pieces);
  const SivTag tag =
      encrypt_gcm_siv(keys_->generation_key, make_generation_nonce(stream_id_, generation_index), pieces);
  prefix[0] = kEncryptedStreamFlag;
  std::ranges::copy(tag, &prefix[1]);
}

void StreamCipher::decrypt_generation(std::size_t generation_index, std::vector<MutableByteView> pieces) const {
  const SivTag tag = read_tag(&trim_pieces(generation_index, pieces)[1]);
  decrypt_gcm_siv(keys_->generation_key, make_generation_nonce(stream_id_, generation_index), tag, pieces);
}

MutableByteView StreamCipher::trim_pieces(std::size_t generation_index, std::vector<MutableByteView>& pieces) const {
  const MutableByteView prefix = pieces.front().first(kGenerationPrefixBytes);
  pieces.front() = pieces.front().subspan(kGenerationPrefixBytes);
  std::uint64_t offset = layout_.get_row_range(generation_index, 0, 0).offset;
  for (MutableByteView& piece : pieces) {
    const ByteRange part = clip_range(encrypted_range_, {offset, piece.size()});
    offset += piece.size();
    piece = piece.subspan(part.offset, part.length);
  }
  return prefix;
}

Result<std::shared_ptr<const StreamSealer>> StreamSealer::create(const StreamPrivateKey& ephemeral_key,
                                                                 const StreamPublicKey& recipient_key) {
  ASSIGN_OR_RETURN(const TrafficSecret secret, encapsulate_stream_secret(ephemeral_key, recipient_key));
  auto sealer = std::make_shared<StreamSealer>();
  sealer->keys_ = std::make_shared<const StreamKeys>(secret);
  sealer->key_fields_.assign(recipient_key.begin(), recipient_key.begin() + (kEphemeralKey - kKeyId));
  std::ranges::copy(derive_public_key(ephemeral_key), std::back_inserter(sealer->key_fields_));
  return sealer;
}

Bytes StreamSealer::seal_envelope(ByteView message) const {
  CROSSFLOW_CHECK(message.size() < kEnvelopeFlag);
  Bytes envelope(kEnvelopeBytes + message.size());
  boost::endian::store_big_u16(envelope.data(), static_cast<std::uint16_t>(kEnvelopeFlag | message.size()));
  std::ranges::copy(key_fields_, &envelope[kKeyId]);
  const MutableByteView body = MutableByteView(envelope).subspan(kEnvelopeBytes);
  std::ranges::copy(message, body.begin());
  std::ranges::copy(encrypt_gcm_siv(keys_->envelope_key, kEnvelopeNonce, std::array{body}), &envelope[kTag]);
  return envelope;
}

std::optional<std::size_t> find_envelope_size(ByteView bytes) {
  if (bytes.size() < kKeyId || boost::endian::load_big_u16(bytes.data()) < kEnvelopeFlag) return std::nullopt;
  return kEnvelopeBytes + boost::endian::load_big_u16(bytes.data()) - kEnvelopeFlag;
}

void StreamOpener::set_private_keys(const StreamPrivateKeys& private_keys) {
  std::erase_if(recipients_, [&](const auto& entry) { return !private_keys.contains(entry.first); });
  for (const auto& [public_key, private_key] : private_keys) recipients_[public_key].private_key = private_key;
}

Result<StreamOpener::OpenedEnvelope> StreamOpener::open_envelope(ByteView envelope) {
  if (find_envelope_size(envelope) != envelope.size())
    return make_error(ErrorCode::Corrupt, "the envelope of {} bytes has another size field", envelope.size());
  const ByteView key_id = envelope.subspan(kKeyId, kEphemeralKey - kKeyId);
  StreamPublicKey ephemeral_key{};
  std::copy_n(&envelope[kEphemeralKey], ephemeral_key.size(), ephemeral_key.begin());
  Result<OpenedEnvelope> result = make_error(ErrorCode::NotFound, "the envelope is for an unknown key");
  // Two keys can start with the same bytes.
  for (auto& [public_key, recipient] : recipients_) {
    if (!std::ranges::equal(key_id, ByteView(public_key).first(key_id.size()))) continue;
    if (!recipient.senders.contains(ephemeral_key)) {
      ASSIGN_OR_RETURN(const TrafficSecret secret, decapsulate_stream_secret(ephemeral_key, recipient.private_key));
      if (recipient.senders.size() == kMaxCachedSenderCount) recipient.senders.clear();
      recipient.senders[ephemeral_key] = std::make_shared<const StreamKeys>(secret);
    }
    const std::shared_ptr<const StreamKeys>& keys = recipient.senders[ephemeral_key];
    Bytes message = to_bytes(envelope.subspan(kEnvelopeBytes));
    if (decrypt_gcm_siv(keys->envelope_key, kEnvelopeNonce, read_tag(&envelope[kTag]),
                        std::array{MutableByteView(message)}))
      return OpenedEnvelope{std::move(message), keys};
    result = make_error(ErrorCode::Corrupt, "the envelope does not match its tag");
  }
  return result;
}

}  // namespace crossflow
