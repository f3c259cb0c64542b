#include "fleet/operations/policy_log.hpp"

#include <set>

#include "base/crypto/certificate_subject.hpp"
#include "base/wire/protobuf_bytes.hpp"

namespace crossflow {
namespace {

Result<std::vector<Bytes>> decode_latest_snapshot(const LogUpdate& update) {
  const auto entry = std::find_if(update.entries.rbegin(), update.entries.rend(),
                                  [](const operations::LogEntry& candidate) { return candidate.is_snapshot(); });
  if (entry == update.entries.rend()) return std::vector<Bytes>();
  return decode_document_list(as_byte_view(entry->policy_documents()));
}

Result<> check_settings_kept(const PolicyReplica& previous, const PolicyReplica& changed) {
  std::map<SettingKey, std::optional<double>> values;
  for (const PublishedSetting& published : changed.get_settings()) {
    if (!published.is_overridden) values.emplace(published.setting.key, published.setting.value);
  }
  for (const PublishedSetting& published : previous.get_settings()) {
    if (published.is_overridden || !changed.get_revocations().contains(published.signer.id)) continue;
    const auto entry = values.find(published.setting.key);
    if (entry != values.end() && entry->second == published.setting.value) continue;
    return make_error(ErrorCode::Conflict,
                      "{} has just changed {} of tenant {}, which the revocation would remove; repeat it",
                      published.signer.name, to_string(published.setting.key.field), published.setting.key.tenant);
  }
  return {};
}

/// The voided settings follow their revocations, so no reader applies them. An operator's change of the field ends one
/// whatever its version, which a stolen key may have chosen. A revocation that passes check_settings_kept() voids none.
Bytes encode_snapshot(const PolicyReplica& previous, const PolicyReplica& changed,
                      std::span<const Bytes> logged_documents) {
  std::vector<Bytes> documents;
  for (const auto& [sequence_number, document] : changed.get_documents()) documents.push_back(document.bytes);
  std::set<std::pair<SettingKey, std::uint64_t>> previous_versions;
  for (const PublishedSetting& published : previous.get_settings())
    previous_versions.emplace(published.setting.key, published.version);
  std::set<SettingKey> changed_keys;
  for (const auto& [setting, version, signer, is_overridden, document_id] : changed.get_settings()) {
    if (signer.id != kRevocationSignerId && !previous_versions.contains({setting.key, version}))
      changed_keys.insert(setting.key);
  }
  for (VoidedSetting& voided : previous.find_voided_settings(logged_documents)) {
    if (!changed_keys.contains(voided.setting.key)) documents.push_back(std::move(voided.document));
  }
  return encode_document_list(documents);
}

}  // namespace

Result<std::vector<Bytes>> PolicyLog::read_documents(RecordStore& store) {
  return log_.exchange_entries(store, std::nullopt).and_then(decode_latest_snapshot);
}

Result<PolicyLog::Decision> PolicyLog::append_documents(RecordStore& store, PolicyReplica replica,
                                                        std::span<const Bytes> documents, std::uint64_t nonce) {
  PolicyLog reader;
  ASSIGN_OR_RETURN(std::vector<Bytes> logged_documents, reader.read_documents(store));
  while (true) {
    replica.merge_documents(logged_documents);
    PolicyReplica changed = replica;
    Result<> acceptance =
        changed.publish_documents(documents).and_then([&] { return check_settings_kept(replica, changed); });
    if (!acceptance) return Decision{std::move(acceptance), std::move(logged_documents)};
    operations::LogEntry entry;
    entry.set_nonce(nonce);
    entry.set_is_snapshot(true);
    entry.set_policy_documents(to_field(encode_snapshot(replica, changed, logged_documents)));
    ASSIGN_OR_RETURN(const LogUpdate update, reader.log_.exchange_entries(store, entry));
    ASSIGN_OR_RETURN(std::vector<Bytes> latest_documents, decode_latest_snapshot(update));
    if (!latest_documents.empty()) logged_documents = std::move(latest_documents);
    if (update.has_appended) return Decision{{}, std::move(logged_documents)};
  }
}

}  // namespace crossflow
