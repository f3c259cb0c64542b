#include "fleet/agent/stream_key_replica.hpp"

#include <boost/endian/conversion.hpp>
#include <utility>

#include "base/crypto/credentials.hpp"
#include "base/crypto/installation_key.hpp"
#include "base/crypto/sha256.hpp"
#include "fleet/agent/key_file.hpp"
#include "fleet/channel/fleet_messages.hpp"

namespace crossflow {
namespace {

constexpr const char* kFileName = "/public-keys.1";  // A StreamKeyFile. The suffix is the format version.
constexpr int kKeyHashBits = 32;
constexpr Duration kSaveRetryInterval = 60s;

}  // namespace

StreamKeyReplica::StreamKeyReplica(const std::string& directory, const Credentials& credentials,
                                   FileSystem& file_system, Executor& executor, FleetTransport& transport,
                                   FleetErrors& errors, std::uint64_t seed)
    : path_(directory + kFileName),
      credentials_(credentials),
      file_system_(file_system),
      executor_(executor),
      transport_(transport),
      errors_(errors),
      random_(seed) {
  const Result<> result = load_file();
  errors_.record_failure(result);
  if (!result && credentials_.get_installation_keys().newest_public_key) replace_ephemeral_key();
}

Result<> StreamKeyReplica::load_file() {
  ASSIGN_OR_RETURN(const auto file,
                   read_key_file(file_system_, path_).and_then(fleet::decode_message<fleet::StreamKeyFile>));
  ASSIGN_OR_RETURN(const Digest ephemeral_key, to_digest(as_byte_view(file.ephemeral_key())));
  // After its signer's revocation or a change of the CA, a document still serves for encryption until any other
  // arrives.
  if (file.has_document() && !merge_document(file.document())) {
    RETURN_IF_ERROR(apply_document(file.document(), /*signer_id=*/0));
    version_ = 0;
  }
  ephemeral_key_ = {ephemeral_key};
  save_time_.reset();
  if (ephemeral_key == Digest()) replace_ephemeral_key();  // The directory has been a station's.
  return {};
}

void StreamKeyReplica::save_file() {
  save_time_.reset();
  is_saving_ = true;
  fleet::StreamKeyFile file;
  if (keys_) file.mutable_document()->ParseFromString(document_);
  file.set_ephemeral_key(to_field(ephemeral_key_));
  executor_.submit_work(
      [this, contents = encode_protobuf(file)] { return write_key_file(file_system_, path_, contents); },
      [this](const Result<>& result, TimePoint now) {
        is_saving_ = false;
        errors_.record_failure(result);
        if (!result) save_time_ = get_earliest(save_time_, now + kSaveRetryInterval);
      });
}

void StreamKeyReplica::replace_ephemeral_key() {
  if (credentials_.get_identity().role != Role::Satellite) return;
  credentials_.generate_secret(ephemeral_key_, random_());
  save_time_ = TimePoint::min();
}

void StreamKeyReplica::handle_session_change(PortIndex port, bool is_up) {
  neighbors_.erase(port);
  if (is_up) neighbors_[port].needs_version = is_valid();
}

Result<> StreamKeyReplica::handle_update(PortIndex port, const fleet::StreamKeyUpdate& update) {
  Neighbor& neighbor = neighbors_.at(port);
  neighbor.version = update.version();
  if (update.version() <= version_) return {};
  neighbor.needs_version |= !update.has_document();  // That requests the document.
  return update.has_document() ? merge_document(update.document()) : Result<>();
}

void StreamKeyReplica::handle_announcement(const std::string& document) {
  if (document.empty() || document == document_) return;
  errors_.record_failure(fleet::decode_message<fleet::SignedDocument>(as_byte_view(document))
                             .and_then(std::bind_front(&StreamKeyReplica::merge_document, this)));
}

Result<> StreamKeyReplica::merge_document(const fleet::SignedDocument& document) {
  ASSIGN_OR_RETURN(const NodeIdentity signer,
                   credentials_.verify(SignaturePurpose::StreamKeys, as_byte_view(document.body()),
                                       as_byte_view(document.signature()), as_byte_view(document.certificate())));
  return apply_document(document, signer.id);
}

Result<> StreamKeyReplica::apply_document(const fleet::SignedDocument& document, NodeId signer_id) {
  ASSIGN_OR_RETURN(const auto body, fleet::decode_message<fleet::StreamKeys>(as_byte_view(document.body())));
  ASSIGN_OR_RETURN(const Digest daily_key, to_digest(as_byte_view(body.daily_key())));
  ASSIGN_OR_RETURN(const Digest reserve_key, to_digest(as_byte_view(body.reserve_key())));
  if (body.version() <= version_) return {};
  const AnnouncedKeys keys{{daily_key},
                           WallTime(std::clamp<std::int64_t>(body.daily_expiry_ms(), 0, Duration::max() / 1ms) * 1ms),
                           {reserve_key}};
  if (std::exchange(keys_, keys) != keys) replace_ephemeral_key();
  version_ = body.version();
  signer_id_ = signer_id;
  document_ = document.SerializeAsString();
  save_time_ = TimePoint::min();
  for (auto& [port, neighbor] : neighbors_) neighbor.needs_version |= !neighbor.version;
  return {};
}

void StreamKeyReplica::publish_keys(const AnnouncedKeys& keys, WallTime now) {
  // A thief's count ends with its revocation. If this node continued it, it could run out of higher ones for good.
  constexpr std::int64_t kMinCountLimit = 1 << 24;
  if (std::cmp_greater(version_ >> kKeyHashBits, std::max<std::int64_t>(now.time_since_epoch() / 1s, kMinCountLimit)))
    return;
  fleet::StreamKeys body;
  body.set_daily_key(to_field(keys.daily_key));
  body.set_daily_expiry_ms(keys.daily_expiry.time_since_epoch() / 1ms);
  body.set_reserve_key(to_field(keys.reserve_key));
  const std::uint32_t key_hash = boost::endian::load_big_u32(compute_sha256(encode_protobuf(body)).data());
  body.set_version(((version_ >> kKeyHashBits) + 1) << kKeyHashBits | key_hash);
  fleet::SignedDocument document;
  document.set_body(body.SerializeAsString());
  document.set_signature(to_field(credentials_.sign(SignaturePurpose::StreamKeys, as_byte_view(document.body()))));
  document.set_certificate(to_field(credentials_.get_certificate()));
  errors_.record_failure(merge_document(document));
}

void StreamKeyReplica::handle_authority_change() {
  version_ = 0;
  for (auto& [port, neighbor] : neighbors_) neighbor.needs_version = true;
  if (fleet::SignedDocument document; keys_ && document.ParseFromString(document_))
    std::ignore = merge_document(document);
}

void StreamKeyReplica::poll(TimePoint now) {
  // A stolen key could have signed the highest version.
  if (is_valid() && credentials_.is_revoked(signer_id_)) {
    version_ = 0;
    for (auto& [port, neighbor] : neighbors_) neighbor.needs_version = true;
  }
  for (auto& [port, neighbor] : neighbors_) {
    const bool needs_document = neighbor.version && *neighbor.version < version_;
    if (!needs_document && !neighbor.needs_version) continue;
    fleet::Message message;
    message.mutable_stream_key_update()->set_version(version_);
    if (needs_document) message.mutable_stream_key_update()->mutable_document()->ParseFromString(document_);
    if (!transport_.send_fleet_message(port, encode_protobuf(message), now)) continue;
    neighbor.needs_version = false;
    if (needs_document) neighbor.version = version_;
  }
  if (get_wake_time().value_or(TimePoint::max()) <= now) save_file();
}

}  // namespace crossflow
