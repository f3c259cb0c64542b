// What anyone without a key can send: the datagrams of a DTLS handshake, and receipts with their certificates.
#include "base/crypto/revocation_list.hpp"
#include "fleet/authority/certificate_authority.hpp"
#include "mesh/link/key_offer.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"

namespace crossflow {
namespace {

/// Returns a satellite's credentials, then a ground node's.
const std::array<std::unique_ptr<Credentials>, 2>& get_credentials() {
  static const CertificateAuthority authority = CertificateAuthority::create();
  const auto issue_credentials = [](const NodeIdentity& identity) {
    return require_value(authority.issue_credentials({identity}).and_then(make_credentials));
  };
  static const std::array credentials{issue_credentials({1, Role::Satellite, "satellite"}),
                                      issue_credentials({2, Role::Ground, "ground"})};
  return credentials;
}

bool run_handshake_script(MessageMutator& mutator) {
  constexpr std::size_t kDatagramBytes = 400;  // Splits the longer flights.
  TimePoint now;
  const std::array handshakes{get_credentials()[0]->start_handshake(true, kDatagramBytes, 1, now),
                              get_credentials()[1]->start_handshake(false, kDatagramBytes, 2, now)};
  for (; now < TimePoint(5s); now += 250ms) {
    for (const std::size_t side : {0, 1}) {
      while (std::optional<Bytes> datagram = handshakes[side]->poll_datagram(now)) {
        mutator.mutate_message(*datagram);
        handshakes[1 - side]->handle_datagram(*datagram, now);
      }
    }
  }
  for (const std::size_t side : {1, 0}) {
    if (handshakes[side]->get_state() != HandshakeState::Established) return false;
    CROSSFLOW_CHECK(handshakes[side]->take_session_keys().peer == get_credentials()[1 - side]->get_identity());
  }
  return true;
}

bool run_signature_script(MessageMutator& mutator) {
  const auto& [satellite, ground] = get_credentials();
  const Bytes original = generate_content(/*seed=*/1, /*size=*/33);
  bool is_accepted = false;
  for (const auto& signer : get_credentials()) {
    Bytes parts[] = {original, signer->sign(SignaturePurpose::Receipt, original), to_bytes(signer->get_certificate())};
    for (Bytes& part : parts) mutator.mutate_message(part);
    const Result<NodeIdentity> identity = satellite->verify(SignaturePurpose::Receipt, parts[0], parts[1], parts[2]);
    is_accepted = identity.has_value();
    if (identity) CROSSFLOW_CHECK(signer == ground && *identity == ground->get_identity() && parts[0] == original);
  }
  return is_accepted;
}

bool run_key_offer_script(MessageMutator& mutator) {
  const auto& [satellite, ground] = get_credentials();
  const Bytes original = encode_key_offer(require_value(satellite->encapsulate_key(ground->get_certificate(), 0)),
                                          satellite->get_certificate(), WallTime(1min));
  Bytes offer = original;
  mutator.mutate_message(offer);
  const bool is_accepted = KeyOfferAcceptor(*ground, TimePoint()).accept_offer(offer, {}, TimePoint(1min)).has_value();
  CROSSFLOW_CHECK(is_accepted == (offer == original));
  return is_accepted;
}

}  // namespace

void add_crypto_targets(FuzzTargets& targets) {
  targets.push_back(make_script_target("x509_handshake", /*max_skip_count=*/5, run_handshake_script));
  targets.push_back(make_script_target("x509_signature", /*max_skip_count=*/5, run_signature_script));
  targets.push_back(make_script_target("x509_key_offer", /*max_skip_count=*/0, run_key_offer_script));
  targets.push_back(
      make_text_target("revocation_list", {format_revocation({.id = 2, .name = "node"}, WallTime())},
                       [](std::string_view text) { return parse_revocations(std::string(text)).has_value(); }));
}

}  // namespace crossflow
