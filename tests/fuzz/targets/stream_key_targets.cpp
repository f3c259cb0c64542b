// Envelopes, the lines of the installation key, and two ground nodes whose shared ring is mutated under its signature.
#include <deque>

#include "base/crypto/installation_key.hpp"
#include "base/crypto/sha256.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "node/ground/stream_key_store.hpp"
#include "testbed/simulated_catalog/simulated_catalog.hpp"
#include "tests/fuzz/targets/fuzz_host.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"
#include "transfer/format/stream_envelope.hpp"

namespace crossflow {
namespace {

const StreamPrivateKey kGroundKey{{0, 1}};
const Bytes kMessage(100, 7);

bool open_envelope(ByteView envelope) {
  StreamOpener opener;
  opener.set_private_keys({{derive_public_key(kGroundKey), kGroundKey}});
  const auto opened = opener.open_envelope(envelope);
  CROSSFLOW_CHECK(!opened || opened->message == kMessage);
  return opened.has_value();
}

bool parse_key_lines(std::string_view text) {
  return parse_installation_keys(std::string(text.substr(0, text.size() / 2)),
                                 std::string(text.substr(text.size() / 2)))
      .has_value();
}

void mutate_row(Database& database, const Credentials& signer, MessageMutator& mutator) {
  const Bytes row = require_value(database.read_rows({"SELECT body FROM documents"})).at(0).at(0).get_bytes();
  auto message = require_value(parse_protobuf<key_ring::Signed>(ByteView(row).subspan(sizeof(Digest))));
  Bytes ring = to_bytes(as_byte_view(message.body()));
  mutator.mutate_message(ring);
  if (to_field(ring) == message.body()) return;
  message.set_body(to_field(ring));
  message.set_signature(to_field(signer.sign(SignaturePurpose::StreamKeyRing, ring)));
  message.set_certificate(to_field(signer.get_certificate()));
  Bytes mutated_row = to_bytes(compute_sha256(encode_protobuf(message)));
  std::ranges::copy(encode_protobuf(message), std::back_inserter(mutated_row));
  CROSSFLOW_CHECK(database.run_write({{"UPDATE documents SET body = $1", {mutated_row}}}).has_value());
}

/// A faulty third node signs the mutated rings. After its revocation, the other two must agree on keys that both have.
bool run_ring_script(MessageMutator& mutator) {
  SimulatedCatalog catalog;
  CROSSFLOW_CHECK(catalog.get_database()
                      .run_schema_script("CREATE TABLE documents (name TEXT PRIMARY KEY, body BYTEA)")
                      .has_value());
  std::deque<FuzzHost> hosts;
  std::deque<StreamKeyStore> stores;
  for (NodeId index = 0; index < 2; ++index) {
    FuzzHost& host = hosts.emplace_back(index, Role::Ground);
    stores.emplace_back(catalog.connect(), *host.file_system, "state/keys", host.credentials, 24h, host.random());
  }
  const FuzzHost faulty(2, Role::Ground);
  TimePoint now;
  const auto refresh_keys = [&](Duration interval, bool is_mutated) {
    now += interval;
    for (StreamKeyStore& store : stores) {
      CROSSFLOW_CHECK(store.refresh_keys(now, kStartTime + now.time_since_epoch()).has_value());
      if (is_mutated) mutate_row(catalog.get_database(), faulty.credentials, mutator);
    }
  };
  for (const Duration interval : {0h, 0h, 0h, 24h, 1h, 24h}) refresh_keys(interval, /*is_mutated=*/true);
  for (FuzzHost& host : hosts) host.credentials.add_revoked(faulty.credentials.get_identity().id);
  for (int round = 0; round < 6; ++round) refresh_keys(StreamKeyStore::kCopyTimeout, /*is_mutated=*/false);
  CROSSFLOW_CHECK(stores[0].find_announced_keys() &&
                  stores[0].find_announced_keys() == stores[1].find_announced_keys());
  return true;
}

}  // namespace

void add_stream_key_targets(FuzzTargets& targets) {
  const StreamPublicKey public_key = derive_public_key(kGroundKey);
  targets.push_back({"stream_envelope",
                     {require_value(StreamSealer::create({{0, 2}}, public_key))->seal_envelope(kMessage)},
                     open_envelope});
  const InstallationKeys keys{public_key, {{public_key, kGroundKey}}};
  targets.push_back(
      make_text_target("installation_key", {keys.format_public_line() + keys.format_private_lines()}, parse_key_lines));
  targets.push_back(make_script_target("stream_key_ring", /*max_skip_count=*/3, run_ring_script));
}

}  // namespace crossflow
