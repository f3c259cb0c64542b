#include "fleet/documents/policy_replica.hpp"

#include <algorithm>
#include <set>

#include "base/crypto/certificate_subject.hpp"
#include "fleet/channel/fleet_messages.hpp"

namespace crossflow {
namespace {

/// True if the publisher of `later` had seen `earlier`.
bool is_successor(const VersionVector& later, const VersionVector& earlier) {
  return later != earlier && std::ranges::all_of(earlier, [&](const auto& entry) {
           const auto later_entry = later.find(entry.first);
           return later_entry != later.end() && later_entry->second >= entry.second;
         });
}

Result<TenantSetting> read_setting(const fleet::Setting& message) {
  if (message.field() > static_cast<std::uint32_t>(SettingField::SpoolReserve)) {
    return make_error(ErrorCode::UnsupportedFormat, "the document sets the unknown field {}", message.field());
  }
  TenantSetting setting{{message.tenant(), message.domain(), static_cast<SettingField>(message.field())}};
  if (message.has_value()) setting.value = message.value();
  RETURN_IF_ERROR(validate_setting(setting));
  return setting;
}

Result<fleet::DocumentBody> decode_unverified_body(ByteView document) {
  ASSIGN_OR_RETURN(const auto envelope, fleet::decode_message<fleet::SignedDocument>(document));
  return fleet::decode_message<fleet::DocumentBody>(as_byte_view(envelope.body()));
}

std::set<NodeId> list_revocation_documents(const PolicyReplica& replica) {
  std::set<NodeId> revoked_ids;
  for (const auto& [sequence_number, document] : replica.get_documents()) {
    const fleet::DocumentBody body = decode_unverified_body(document.bytes).value();
    if (body.has_revocation()) revoked_ids.insert(body.revocation().id());
  }
  return revoked_ids;
}

}  // namespace

Result<bool> PolicyReplica::merge_document(ByteView document) {
  return merge_document(document, /*must_replace_all=*/false);
}

void PolicyReplica::merge_documents(std::span<const Bytes> documents) {
  // A revocation can remove the setting that has displaced an earlier one of `documents`, and a new CA can make one
  // valid.
  const auto get_trust_version = [&] { return revocations_.size() + authority_changes_.get_version(); };
  std::uint64_t trust_version = 0;
  do {
    trust_version = get_trust_version();
    for (const Bytes& document : documents) std::ignore = merge_document(document);
  } while (get_trust_version() > trust_version);
}

Result<> PolicyReplica::publish_documents(std::span<const Bytes> documents) {
  PolicyReplica updated = *this;
  for (const Bytes& document : documents) RETURN_IF_ERROR(updated.merge_document(document, /*must_replace_all=*/true));
  if (updated.authority_changes_.get_version() != authority_changes_.get_version() &&
      !std::ranges::includes(list_revocation_documents(updated), list_revocation_documents(*this)))
    return make_error(ErrorCode::Conflict, "the retirement would undo a revocation that has just arrived; repeat it");
  // Neighbors merge documents in this order. They must have the settings that replace a revoked key's before they lose
  // those.
  for (const Bytes& document : documents) {
    const Result<fleet::DocumentBody> body = decode_unverified_body(document);
    if (body && (body->has_revocation() || body->authority_change().has_retirement()))
      updated.move_to_end(*read_document_id(document));
  }
  *this = std::move(updated);
  return {};
}

Result<bool> PolicyReplica::merge_document(ByteView document, bool must_replace_all) {
  if (document.size() > kMaxPolicyDocumentBytes) {
    return make_error(ErrorCode::InvalidArgument, "the document has {} bytes, expected at most {}", document.size(),
                      kMaxPolicyDocumentBytes);
  }
  ASSIGN_OR_RETURN(const std::uint64_t id, read_document_id(document));
  if (sequence_numbers_.contains(id)) return false;
  ASSIGN_OR_RETURN(const bool is_new, merge_content(document, must_replace_all));
  if (!is_new) return false;
  sequence_numbers_.emplace(id, next_sequence_number_);
  documents_.emplace(next_sequence_number_++, Document{id, to_bytes(document)});
  hash_ ^= id;
  return true;
}

Result<bool> PolicyReplica::merge_content(ByteView document, bool must_replace_all) {
  ASSIGN_OR_RETURN(const auto envelope, fleet::decode_message<fleet::SignedDocument>(document));
  auto body = fleet::decode_message<fleet::DocumentBody>(as_byte_view(envelope.body())).value_or(fleet::DocumentBody());
  if (body.has_authority_change()) {
    const std::uint64_t version = authority_changes_.get_version();
    RETURN_IF_ERROR(authority_changes_.merge_change(envelope, body.authority_change()));
    if (body.authority_change().has_retirement() && authority_changes_.get_version() != version)
      remove_retired_documents();
    return true;
  }
  ASSIGN_OR_RETURN(const DocumentOrigin origin, verify_document(authority_changes_.get_verifier(), document, body));
  if (body.has_setting()) return merge_setting(body, origin, must_replace_all);
  if (body.has_revocation()) return merge_revocation(body, origin);
  return make_error(ErrorCode::InvalidArgument, "the document is neither a setting nor a revocation");
}

// The revoked IDs stay. Whoever retires a CA signs its revocations again.
void PolicyReplica::remove_retired_documents() {
  std::set<std::uint64_t> retired_ids;
  for (const auto& [sequence_number, document] : documents_) {
    const fleet::DocumentBody body = decode_unverified_body(document.bytes).value();
    if (body.has_authority_change() ? authority_changes_.is_obsolete(body.authority_change())
                                    : has_retired_signer(authority_changes_.get_verifier(), document.bytes))
      retired_ids.insert(document.id);
  }
  for (auto& [key, changes] : settings_)
    std::erase_if(changes,
                  [&](const SettingChange& change) { return retired_ids.contains(change.origin.document_id); });
  std::erase_if(settings_, [](const auto& entry) { return entry.second.empty(); });
  for (const std::uint64_t id : retired_ids) remove_document(id);
}

void PolicyReplica::remove_document(std::uint64_t document_id) {
  documents_.erase(sequence_numbers_.extract(document_id).mapped());
  hash_ ^= document_id;
}

void PolicyReplica::move_to_end(std::uint64_t document_id) {
  if (!sequence_numbers_.contains(document_id)) return;  // A later document of its publication has retired it.
  auto entry = documents_.extract(std::exchange(sequence_numbers_.at(document_id), next_sequence_number_));
  entry.key() = next_sequence_number_++;
  documents_.insert(std::move(entry));
}

template <typename Predicate>
void PolicyReplica::remove_changes(std::vector<SettingChange>& changes, Predicate should_remove) {
  for (const SettingChange& change : changes) {
    if (should_remove(change)) remove_document(change.origin.document_id);
  }
  std::erase_if(changes, should_remove);
}

Result<bool> PolicyReplica::merge_setting(const fleet::DocumentBody& body, const DocumentOrigin& origin,
                                          bool must_replace_all) {
  if (revocations_.contains(origin.signer.id) || verifier_->is_revoked(origin.signer.id)) {
    return make_error(ErrorCode::Unauthenticated, "the key of operator {} is revoked", origin.signer.name);
  }
  ASSIGN_OR_RETURN(const TenantSetting setting, read_setting(body.setting()));
  SettingChange change{.value = setting.value, .origin = origin};
  for (const auto& entry : body.setting().version_vector()) {
    change.version_vector[entry.origin_id()] = entry.version();
    change.version = std::max(change.version, entry.version());
  }
  if (change.version > kMaxDocumentVersion) {
    return make_error(ErrorCode::InvalidArgument, "version is {}, expected at most {}", change.version,
                      kMaxDocumentVersion);
  }

  const auto is_replaced = [&](const SettingChange& other) {
    return is_successor(change.version_vector, other.version_vector);
  };
  const auto is_newer = [&](const SettingChange& other) {
    return is_successor(other.version_vector, change.version_vector);
  };
  std::span<const SettingChange> existing;
  if (const auto entry = settings_.find(setting.key); entry != settings_.end()) existing = entry->second;
  const bool has_missed_change = body.setting().has_previous_version() && !existing.empty() &&
                                 existing.front().version > body.setting().previous_version();
  if (must_replace_all && (has_missed_change || !std::ranges::all_of(existing, is_replaced))) {
    return make_error(
        ErrorCode::Conflict,
        "another command has just changed {} of tenant {}; check 'crossflow policy show' and repeat this one",
        to_string(setting.key.field), setting.key.tenant);
  }
  if (std::ranges::any_of(existing, is_newer)) return false;
  if (documents_.size() >= revocations_.size() + (must_replace_all ? 1 : 2) * kMaxPolicyDocumentCount &&
      std::ranges::none_of(existing, is_replaced)) {
    return make_error(ErrorCode::InvalidArgument, "the fleet has reached its limit of {} published settings",
                      kMaxPolicyDocumentCount);
  }

  std::vector<SettingChange>& changes = settings_[setting.key];
  remove_changes(changes, is_replaced);
  changes.push_back(std::move(change));
  std::ranges::sort(changes, std::greater(),
                    [](const SettingChange& other) { return std::pair(other.version, other.origin.document_id); });
  return true;
}

Result<bool> PolicyReplica::merge_revocation(const fleet::DocumentBody& body, const DocumentOrigin& origin) {
  const NodeId revoked_id = body.revocation().id();
  if (origin.signer.id != kRevocationSignerId || revoked_id == kRevocationSignerId) {
    return make_error(ErrorCode::Unauthenticated, "{} may not revoke ID {}: a revocation needs the CA's key",
                      origin.signer.name, revoked_id);
  }
  RETURN_IF_ERROR(check_subject_name(body.revocation().name()));
  revocations_.emplace(revoked_id, body.revocation().name());
  min_plan_version_ = std::max(min_plan_version_, body.revocation().min_plan_version());
  for (auto& [key, changes] : settings_) {
    remove_changes(changes, [&](const SettingChange& change) { return change.origin.signer.id == revoked_id; });
  }
  std::erase_if(settings_, [](const auto& entry) { return entry.second.empty(); });
  return true;
}

Bytes PolicyReplica::sign_setting(const Credentials& signer, const TenantSetting& setting, NodeId origin, WallTime now,
                                  std::uint64_t kept_version) const {
  VersionVector version_vector;
  std::uint64_t latest_version = 0;
  if (const auto entry = settings_.find(setting.key); entry != settings_.end()) {
    latest_version = entry->second.front().version;
    for (const SettingChange& change : entry->second) {
      for (const auto& [id, version] : change.version_vector)
        version_vector[id] = std::max(version_vector[id], version);
    }
  }
  version_vector[origin] = get_next_version(latest_version, now);
  if (kept_version > 0)
    version_vector[kRevocationSignerId] = std::max(version_vector[kRevocationSignerId], kept_version);

  fleet::DocumentBody body;
  fleet::Setting& message = *body.mutable_setting();
  message.set_tenant(setting.key.tenant);
  message.set_domain(setting.key.domain);
  message.set_field(static_cast<std::uint32_t>(setting.key.field));
  if (setting.value) message.set_value(*setting.value);
  message.set_previous_version(latest_version);
  for (const auto& [id, version] : version_vector) {
    auto& entry = *message.add_version_vector();
    entry.set_origin_id(id);
    entry.set_version(version);
  }
  return sign_document(signer, body);
}

Bytes PolicyReplica::encode_documents() const {
  std::vector<Bytes> documents;
  for (const auto& [sequence_number, document] : documents_) documents.push_back(document.bytes);
  return encode_document_list(documents);
}

std::uint64_t PolicyReplica::find_latest_version() const {
  std::uint64_t version = 0;
  for (const auto& [key, changes] : settings_) version = std::max(version, changes.front().version);
  return version;
}

std::vector<PublishedSetting> PolicyReplica::get_settings() const {
  std::vector<PublishedSetting> settings;
  for (const auto& [key, changes] : settings_) {
    for (const SettingChange& change : changes) {
      settings.push_back({{key, change.value},
                          change.version,
                          change.origin.signer,
                          &change != &changes.front(),
                          change.origin.document_id});
    }
  }
  return settings;
}

std::vector<VoidedSetting> PolicyReplica::find_voided_settings(std::span<const Bytes> documents) const {
  std::map<SettingKey, std::pair<std::uint64_t, VoidedSetting>> latest;  // With its version.
  for (const Bytes& document : documents) {
    const Result<fleet::DocumentBody> body = decode_unverified_body(document);
    if (!body || !body->has_setting() || !revocations_.contains(body->signer_id())) continue;
    const Result<TenantSetting> setting = read_setting(body->setting());
    for (const auto& entry : body->setting().version_vector()) {
      if (setting && entry.version() >= latest[setting->key].first)
        latest[setting->key] = {entry.version(), {*setting, revocations_.at(body->signer_id()), document}};
    }
  }
  std::vector<VoidedSetting> voided;
  for (auto& [key, candidate] : latest) {
    const auto entry = settings_.find(key);
    SettingChange current = entry == settings_.end() ? SettingChange() : entry->second.front();
    // A revocation gives a new version to whichever value its node has, which can be an older one.
    const std::uint64_t value_version =
        current.origin.signer.id == kRevocationSignerId ? current.version_vector[kRevocationSignerId] : current.version;
    if (value_version <= candidate.first && current.value != candidate.second.setting.value)
      voided.push_back(std::move(candidate.second));
  }
  return voided;
}

FleetPolicy PolicyReplica::get_effective_policy(const FleetPolicy& configured_policy) const {
  std::vector<TenantSetting> settings;
  for (const auto& [key, changes] : settings_) settings.push_back({key, changes.front().value});
  return apply_settings(configured_policy, settings);
}

Bytes sign_revocation(const Credentials& signer, const NodeIdentity& revoked, std::uint64_t min_plan_version,
                      std::uint64_t nonce) {
  fleet::DocumentBody body;
  body.mutable_revocation()->set_id(revoked.id);
  body.mutable_revocation()->set_name(revoked.name);
  body.mutable_revocation()->set_min_plan_version(min_plan_version);
  body.mutable_revocation()->set_nonce(nonce);
  return sign_document(signer, body);
}

}  // namespace crossflow
