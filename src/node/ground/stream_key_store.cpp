#include "node/ground/stream_key_store.hpp"

#include <set>
#include <utility>

#include "base/crypto/authority_chain.hpp"
#include "base/crypto/credentials.hpp"
#include "base/crypto/sha256.hpp"
#include "base/file_system/file_system.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "fleet/agent/key_file.hpp"
#include "transfer/format/stream_envelope.hpp"

namespace crossflow {
namespace {

using key_ring::Key;
using key_ring::KeyCopy;
using key_ring::Member;
using key_ring::Ring;
using key_ring::Tier;

constexpr const char* kRowName = "stream-keys";
constexpr const char* kFileName = "/private-keys.1";  // A State. The suffix is the format version.
/// The row starts with the SHA-256 of the rest, so that a poll need not read it all.
constexpr std::size_t kRowHashBytes = sizeof(Digest);
/// Beyond this, a replaced key is erased early.
constexpr int kMaxTierKeyCount = 16;

template <typename KeyType>
KeyType to_key(const std::string& field) {
  return {to_digest(as_byte_view(field)).value_or(Digest())};
}

template <typename Field, typename Predicate>
void erase_elements(Field& field, Predicate predicate) {
  field.erase(std::remove_if(field.begin(), field.end(), predicate), field.end());
}

bool contains_id(const google::protobuf::RepeatedField<std::uint32_t>& ids, NodeId id) {
  return std::find(ids.begin(), ids.end(), id) != ids.end();
}

void add_holder(Ring& ring, NodeId id) {
  if (contains_id(ring.holder_ids(), id)) return;
  ring.add_holder_ids(id);
  std::sort(ring.mutable_holder_ids()->begin(), ring.mutable_holder_ids()->end());
}

std::optional<StreamPublicKey> find_key(const Tier& tier, std::uint64_t period_number) {
  std::optional<StreamPublicKey> result;
  for (const Key& key : tier.keys()) {
    if (key.period_number() == period_number) result = to_key<StreamPublicKey>(key.public_key());
  }
  return result;
}

std::set<StreamPublicKey> list_keys(const Ring& ring) {
  std::set<StreamPublicKey> keys;
  for (const Tier* tier : {&ring.daily(), &ring.reserve()}) {
    for (const Key& key : tier->keys()) keys.insert(to_key<StreamPublicKey>(key.public_key()));
  }
  return keys;
}

const KeyCopy* find_copy(const Member& member, const StreamPublicKey& key) {
  for (const KeyCopy& copy : member.copies()) {
    if (to_key<StreamPublicKey>(copy.public_key()) == key) return &copy;
  }
  return nullptr;
}

key_ring::Signed sign_body(const Credentials& credentials, SignaturePurpose purpose, ByteView body) {
  key_ring::Signed message;
  message.set_body(to_field(body));
  message.set_signature(to_field(credentials.sign(purpose, body)));
  message.set_certificate(to_field(credentials.get_certificate()));
  return message;
}

Result<NodeIdentity> verify_body(const Credentials& credentials, SignaturePurpose purpose,
                                 const key_ring::Signed& message) {
  return credentials.verify(purpose, as_byte_view(message.body()), as_byte_view(message.signature()),
                            as_byte_view(message.certificate()));
}

Result<Ring> parse_row(const Credentials& credentials, ByteView row) {
  ASSIGN_OR_RETURN(const auto message,
                   parse_protobuf<key_ring::Signed>(row.subspan(std::min(row.size(), kRowHashBytes))));
  ASSIGN_OR_RETURN(const NodeIdentity signer, verify_body(credentials, SignaturePurpose::StreamKeyRing, message));
  ASSIGN_OR_RETURN(Ring ring, parse_protobuf<Ring>(as_byte_view(message.body())));
  // Otherwise a stolen key could sign a ring that its revocation would not replace.
  if (contains_id(ring.excluded_ids(), signer.id))
    return make_error(ErrorCode::Unauthenticated, "the ring excludes its signer {}", signer.name);
  add_holder(ring, signer.id);
  return ring;
}

}  // namespace

StreamKeyStore::StreamKeyStore(std::shared_ptr<Database> database, FileSystem& file_system, std::string directory,
                               const Credentials& credentials, Duration period, std::uint64_t seed)
    : database_(std::move(database)),
      file_system_(file_system),
      directory_(std::move(directory)),
      credentials_(credentials),
      period_(period),
      random_(seed) {
  load_file();
}

// Without a readable file, the node gets the keys as a new one does. So it does with a new certificate, or a new CA.
void StreamKeyStore::load_file() {
  auto state = read_key_file(file_system_, directory_ + kFileName).and_then(parse_protobuf<key_ring::State>);
  if (state && state->certificate() != as_string_view(credentials_.get_certificate()))
    state = make_error(ErrorCode::NotFound, "the keys are those of another certificate");
  set_wrapping_key(state ? to_key<StreamPrivateKey>(state->wrapping_key()) : generate_key());
  if (!state) return;
  ring_ = state->ring();
  for (const std::string& field : state->private_keys()) {
    const auto key = to_key<StreamPrivateKey>(field);
    private_keys_[derive_public_key(key)] = key;
  }
}

std::optional<Bytes> StreamKeyStore::take_changed_state(bool has_failed_save) {
  if (!std::exchange(needs_save_, false) && !has_failed_save) return std::nullopt;
  key_ring::State state;
  *state.mutable_ring() = ring_;
  state.set_certificate(to_field(credentials_.get_certificate()));
  state.set_wrapping_key(to_field(wrapping_key_));
  for (const auto& [public_key, private_key] : private_keys_) state.add_private_keys(to_field(private_key));
  return encode_protobuf(state);
}

Result<> StreamKeyStore::save_file(Bytes state) const {
  return write_key_file(file_system_, directory_ + kFileName, std::move(state));
}

Result<> StreamKeyStore::refresh_keys(TimePoint now, WallTime wall_time) {
  const std::shared_ptr<const AuthorityChain> chain = credentials_.get_authorities();
  if (const std::uint32_t count = chain ? chain->retired_count : 0; std::exchange(retired_ca_count_, count) != count) {
    // The retired CA may have certified the ring's signer, so the ring counts only after another verification.
    is_row_current_ = false;
    ring_.clear_retired_ca_count();
  }
  RETURN_IF_ERROR(read_ring(now));
  Ring ring = ring_;
  // A thief of the retired CA's key can have joined as a ground node, which no revocation names.
  const bool has_revocation = exclude_revoked_holders(ring) || ring.retired_ca_count() < retired_ca_count_;
  update_membership(ring);

  auto rotation_times = earliest_rotation_times_;
  const std::optional<StreamPublicKey> daily_key = find_key(ring.daily(), ring.daily().period_number());
  if (rotate_tier(*ring.mutable_daily(), period_, rotation_times[0], now, wall_time) && daily_key) {
    // Such a member has been absent for two periods. Its disk must not open further keys.
    erase_elements(*ring.mutable_members(), [&](const Member& member) {
      const KeyCopy* copy = find_copy(member, *daily_key);
      return copy != nullptr && !copy->envelope().empty();
    });
  }
  rotate_tier(*ring.mutable_reserve(), kReservePeriodCount * period_, rotation_times[1], now, wall_time);
  for (Tier* tier : {ring.mutable_daily(), ring.mutable_reserve()}) replace_lost_keys(ring, *tier, has_revocation, now);
  distribute_keys(ring);

  if (is_row_current_ && ring.SerializeAsString() == ring_.SerializeAsString()) return {};
  RETURN_IF_ERROR(write_ring(std::move(ring), now));
  earliest_rotation_times_ = rotation_times;
  return {};
}

Result<> StreamKeyStore::read_ring(TimePoint now) {
  ASSIGN_OR_RETURN(auto rows,
                   database_->read_rows({"SELECT substr(body, 1, 32) FROM documents WHERE name = $1", {kRowName}}));
  if (is_row_current_ && !rows.empty() &&
      std::ranges::equal(rows[0][0].get_bytes(), ByteView(row_).first(kRowHashBytes)))
    return {};
  ASSIGN_OR_RETURN(rows, database_->read_rows({"SELECT body FROM documents WHERE name = $1", {kRowName}}));
  row_ = rows.empty() ? Bytes() : rows[0][0].get_bytes();
  Result<Ring> ring = parse_row(credentials_, row_);
  is_row_current_ = ring && ring->version() >= ring_.version();
  if (!is_row_current_) return {};
  for (const NodeId id : ring_.holder_ids()) add_holder(*ring, id);
  // If a slow clock moves each period's start back, every other node would otherwise rotate once, and erase all keys.
  if (ring_.has_daily() && ring->daily().period_number() != ring_.daily().period_number())
    earliest_rotation_times_[0] = now + period_ / 2;
  if (ring_.has_reserve() && ring->reserve().period_number() != ring_.reserve().period_number())
    earliest_rotation_times_[1] = now + kReservePeriodCount * period_ / 2;
  adopt_ring(std::move(*ring), now);
  return {};
}

Result<> StreamKeyStore::write_ring(Ring ring, TimePoint now) {
  ring.set_version(std::max(ring.version(), ring.version() + 1));
  ring.set_retired_ca_count(retired_ca_count_);
  const Bytes message =
      encode_protobuf(sign_body(credentials_, SignaturePurpose::StreamKeyRing, encode_protobuf(ring)));
  Bytes row = to_bytes(compute_sha256(message));
  row.insert(row.end(), message.begin(), message.end());
  is_row_current_ = false;  // An error leaves it unknown. The new private keys stay until the next read.
  ASSIGN_OR_RETURN(const StatementResults results,
                   database_->run_write({{"INSERT INTO documents VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET body "
                                          "= $2 WHERE documents.body = $3",
                                          {kRowName, row, row_}}}));
  if (results[0].changed_row_count != 1)
    return make_error(ErrorCode::Conflict, "another ground node has changed the stream keys");
  row_ = std::move(row);
  is_row_current_ = true;
  adopt_ring(std::move(ring), now);
  return {};
}

void StreamKeyStore::adopt_ring(Ring ring, TimePoint now) {
  ring_ = std::move(ring);
  const std::set<StreamPublicKey> keys = list_keys(ring_);
  std::erase_if(private_keys_, [&](const auto& entry) { return !keys.contains(entry.first); });
  change_time_ = now;
  needs_save_ = true;
}

bool StreamKeyStore::exclude_revoked_holders(Ring& ring) const {
  const auto is_new_revocation = [&](NodeId id) {
    return credentials_.is_revoked(id) && !contains_id(ring.excluded_ids(), id);
  };
  if (std::none_of(ring.holder_ids().begin(), ring.holder_ids().end(), is_new_revocation)) return false;
  ring.clear_excluded_ids();  // The revoked key may have listed innocent nodes.
  for (const NodeId id : ring.holder_ids()) {
    if (credentials_.is_revoked(id)) ring.add_excluded_ids(id);
  }
  erase_elements(*ring.mutable_members(), [&](const Member& member) { return credentials_.is_revoked(member.id()); });
  return true;
}

void StreamKeyStore::update_membership(Ring& ring) {
  const NodeId id = credentials_.get_identity().id;
  auto& members = *ring.mutable_members();
  const auto position =
      std::find_if(members.begin(), members.end(), [&](const Member& entry) { return entry.id() == id; });
  Member& member = position == members.end() ? *members.Add() : *position;
  member.set_id(id);
  add_holder(ring, id);

  StreamOpener opener;
  opener.set_private_keys({{to_key<StreamPublicKey>(public_wrapping_key_.body()), wrapping_key_}});
  bool has_envelope = false;
  for (const KeyCopy& copy : member.copies()) {
    has_envelope |= !copy.envelope().empty();
    const auto opened = opener.open_envelope(as_byte_view(copy.envelope()));
    if (!opened) continue;
    const auto key = to_key<StreamPrivateKey>(to_field(opened->message));
    private_keys_[derive_public_key(key)] = key;
  }
  // The envelopes stay in the catalog's backups and logs, where nothing can open them any more.
  if (has_envelope) set_wrapping_key(generate_key());
  needs_save_ |= has_envelope;
  *member.mutable_wrapping_key() = public_wrapping_key_;
  member.clear_copies();  // distribute_keys() lists those that this node has.
}

bool StreamKeyStore::rotate_tier(Tier& tier, Duration period, TimePoint& earliest_time, TimePoint now,
                                 WallTime wall_time) {
  const std::int64_t now_s = wall_time.time_since_epoch() / 1s;
  // The time of a fast clock must not stop the rotation.
  if (tier.keys().empty() || tier.period_start_s() > now_s + period / 1s) tier.set_period_start_s(now_s);
  if (tier.period_start_s() > now_s - period / 1s || now < earliest_time) return false;
  earliest_time = now + period / 2;  // Whatever its wall clock says.
  const std::uint64_t ending_number = tier.period_number();
  erase_elements(*tier.mutable_keys(), [&](const Key& key) { return key.period_number() - ending_number > 1; });
  tier.set_period_number(ending_number + 1);
  tier.set_period_start_s(now_s);
  return true;
}

// A replaced key stays for its usual time, for the streams that are on their way and the satellites that are away.
void StreamKeyStore::replace_lost_keys(Ring& ring, Tier& tier, bool replaces_all, TimePoint now) {
  const auto is_member = [&](const Member& member) { return member.id() == credentials_.get_identity().id; };
  const bool may_wait =
      std::none_of(ring_.members().begin(), ring_.members().end(), is_member) || now < change_time_ + kCopyTimeout;
  for (const std::uint64_t period_number : {tier.period_number(), tier.period_number() + 1}) {
    const std::optional<StreamPublicKey> key = replaces_all ? std::nullopt : find_key(tier, period_number);
    const auto has_key = [&](const Member& member) { return find_copy(member, *key) != nullptr; };
    if (!key || (!private_keys_.contains(*key) &&
                 !(may_wait && std::any_of(ring.members().begin(), ring.members().end(), has_key))))
      add_key(tier, period_number);
  }
}

void StreamKeyStore::add_key(Tier& tier, std::uint64_t period_number) {
  if (tier.keys_size() >= kMaxTierKeyCount) tier.mutable_keys()->DeleteSubrange(0, 1);
  const StreamPrivateKey private_key = generate_key();
  const StreamPublicKey public_key = derive_public_key(private_key);
  private_keys_[public_key] = private_key;
  Key& key = *tier.add_keys();
  key.set_public_key(to_field(public_key));
  key.set_period_number(period_number);
}

void StreamKeyStore::distribute_keys(Ring& ring) {
  const std::set<StreamPublicKey> keys = list_keys(ring);
  for (Member& member : *ring.mutable_members()) {
    erase_elements(*member.mutable_copies(),
                   [&](const KeyCopy& copy) { return !keys.contains(to_key<StreamPublicKey>(copy.public_key())); });
    const bool is_own = member.id() == credentials_.get_identity().id;
    std::shared_ptr<const StreamSealer> sealer;
    for (const auto& [public_key, private_key] : private_keys_) {
      if (!keys.contains(public_key) || find_copy(member, public_key) != nullptr) continue;
      if (!is_own && !sealer) {
        const Result<NodeIdentity> signer =
            verify_body(credentials_, SignaturePurpose::WrappingKey, member.wrapping_key());
        if (!signer || signer->id != member.id()) break;
        sealer = StreamSealer::create(generate_key(), to_key<StreamPublicKey>(member.wrapping_key().body()))
                     .value_or(nullptr);
        if (!sealer) break;
        add_holder(ring, member.id());
      }
      KeyCopy& copy = *member.add_copies();
      copy.set_public_key(to_field(public_key));
      if (sealer) copy.set_envelope(to_field(sealer->seal_envelope(private_key)));
    }
  }
}

std::optional<AnnouncedKeys> StreamKeyStore::find_announced_keys() const {
  const std::optional<StreamPublicKey> daily_key = find_key(ring_.daily(), ring_.daily().period_number());
  const std::optional<StreamPublicKey> reserve_key = find_key(ring_.reserve(), ring_.reserve().period_number());
  if (!daily_key || !reserve_key || !private_keys_.contains(*daily_key) || !private_keys_.contains(*reserve_key))
    return std::nullopt;
  const std::int64_t start_s = std::clamp<std::int64_t>(ring_.daily().period_start_s(), 0, Duration::max() / 2s);
  // The daily key expires half a period before it is erased.
  return AnnouncedKeys{*daily_key, WallTime(start_s * 1s) + period_ * 3 / 2, *reserve_key};
}

void StreamKeyStore::set_wrapping_key(const StreamPrivateKey& key) {
  wrapping_key_ = key;
  public_wrapping_key_ = sign_body(credentials_, SignaturePurpose::WrappingKey, derive_public_key(key));
}

StreamPrivateKey StreamKeyStore::generate_key() {
  StreamPrivateKey key{};
  credentials_.generate_secret(key, random_());
  return key;
}

}  // namespace crossflow
