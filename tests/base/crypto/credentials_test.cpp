// The contract that X.509 and simulated credentials share.
#include <gmock/gmock.h>

#include "base/core/random.hpp"
#include "base/crypto/openssl_objects.hpp"
#include "fleet/authority/certificate_authority.hpp"
#include "testbed/simulated_credentials/simulated_credentials.hpp"

namespace crossflow {
namespace {

using enum HandshakeState;
using testing::HasSubstr;

const CertificateSubject kSatellite{{1, Role::Satellite, "sat-001"}};
const CertificateSubject kStation{{2, Role::Station, "gs-troll"}};
const CertificateSubject kGround{{3, Role::Ground, "ground-0"}};
const CertificateSubject kOperator{{4'000'000'000, Role::Ground, "operator"}, /*is_operator=*/true};
const ByteView kMessage = as_byte_view("message");

/// Two handshakes joined by a link with a 40 ms round trip.
struct HandshakePair {
  static constexpr Duration kDelay = 20ms;

  HandshakePair(const Credentials& initiator, const Credentials& responder, std::uint64_t seed = 1,
                std::size_t datagram_limit = 1400)
      : sides{initiator.start_handshake(true, datagram_limit, seed, {}),
              responder.start_handshake(false, datagram_limit, seed, {})},
        max_datagram_bytes(datagram_limit),
        random(seed) {}

  /// Each datagram is lost, corrupted and duplicated with `fault_probability` each, and a flight arrives reversed.
  void run_until_idle(double fault_probability = 0) {
    for (std::size_t sender = 0; now < TimePoint(10min); sender = 1 - sender) {
      std::vector<Bytes> flight;
      while (auto datagram = sides[sender]->poll_datagram(now)) flight.insert(flight.begin(), *datagram);
      if (flight.empty() && !sides[0]->get_wake_time()) return;
      now += kDelay;
      for (Bytes& datagram : flight) {
        EXPECT_LE(datagram.size(), max_datagram_bytes);
        transcript.push_back(datagram);
        const auto draw_fault = [&] { return random.draw_fraction() < fault_probability; };
        if (draw_fault()) continue;
        if (draw_fault()) datagram[random.draw_below(datagram.size())] ^= 1;
        if (draw_fault()) sides[1 - sender]->handle_datagram(datagram, now);
        sides[1 - sender]->handle_datagram(datagram, now);
      }
    }
  }

  [[nodiscard]] std::pair<HandshakeState, HandshakeState> get_states() const {
    return {sides[0]->get_state(), sides[1]->get_state()};
  }

  std::unique_ptr<Handshake> sides[2];
  std::size_t max_datagram_bytes;
  Random random;
  TimePoint now;
  std::vector<Bytes> transcript;
};

bool can_decrypt(PacketCipher& sender, PacketCipher& receiver) {
  Bytes sealed(kMessage.size() + kPacketTagBytes);
  Bytes opened(kMessage.size());
  sender.seal(0, {}, kMessage, sealed.data());
  return receiver.open(0, {}, sealed, opened.data()) && opened == to_bytes(kMessage);
}

Result<NodeIdentity> verify_signer(const Credentials& verifier, const Credentials& signer, SignaturePurpose purpose) {
  return verifier.verify(purpose, kMessage, signer.sign(purpose, kMessage), signer.get_certificate());
}

/// `peer` must trust `verifier`, so that the refusal is the verifier's in both directions.
void expect_refused_peer(const Credentials& verifier, const Credentials& peer, const std::string& reason) {
  for (const int side : {0, 1}) {
    HandshakePair pair(side == 0 ? verifier : peer, side == 0 ? peer : verifier);
    pair.run_until_idle();
    ASSERT_EQ(pair.get_states(), std::pair(Failed, Failed));
    EXPECT_THAT(pair.sides[side]->get_error().message, HasSubstr(reason));
  }
}

std::unique_ptr<Credentials> issue_credentials(bool is_simulated, const CertificateSubject& subject,
                                               std::size_t authority_index = 0) {
  static const CertificateAuthority authorities[] = {CertificateAuthority::create(), CertificateAuthority::create()};
  if (!is_simulated) return make_credentials(authorities[authority_index].issue_credentials(subject).value()).value();
  return make_simulated_credentials(subject.identity,
                                    {.authority_id = authority_index, .is_operator = subject.is_operator});
}

class CredentialsTest : public testing::TestWithParam<bool> {
 protected:
  const std::unique_ptr<Credentials> satellite_ = issue_credentials(GetParam(), kSatellite);
  const std::unique_ptr<Credentials> station_ = issue_credentials(GetParam(), kStation);
  const std::unique_ptr<Credentials> ground_ = issue_credentials(GetParam(), kGround);
  const std::unique_ptr<Credentials> operator_ = issue_credentials(GetParam(), kOperator);
  const std::unique_ptr<Credentials> foreign_ground_ = issue_credentials(GetParam(), kGround, /*authority_index=*/1);
};
INSTANTIATE_TEST_SUITE_P(, CredentialsTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Simulated" : "X509"; });

TEST_P(CredentialsTest, HandshakeYieldsIdentitiesAndOneKeyPerDirectionInTwoRoundTrips) {
  HandshakePair pair(*satellite_, *station_);
  pair.run_until_idle();
  ASSERT_EQ(pair.get_states(), std::pair(Established, Established));
  EXPECT_EQ(pair.now, TimePoint(80ms));
  const SessionKeys initiator = pair.sides[0]->take_session_keys();
  const SessionKeys responder = pair.sides[1]->take_session_keys();
  EXPECT_EQ(initiator.peer, kStation.identity);
  EXPECT_EQ(responder.peer, kSatellite.identity);
  EXPECT_TRUE(can_decrypt(*initiator.send_cipher, *responder.receive_cipher));
  EXPECT_TRUE(can_decrypt(*responder.send_cipher, *initiator.receive_cipher));
  EXPECT_FALSE(can_decrypt(*initiator.send_cipher, *initiator.receive_cipher));

  HandshakePair next_pair(*satellite_, *station_, /*seed=*/2);
  next_pair.run_until_idle();
  EXPECT_FALSE(can_decrypt(*initiator.send_cipher, *next_pair.sides[1]->take_session_keys().receive_cipher));
}

TEST_P(CredentialsTest, HandshakeSurvivesLossCorruptionDuplicationAndFragmentation) {
  for (const std::size_t max_datagram_bytes : {256, 1400}) {
    constexpr int kSeedCount = 50;
    Duration total_duration{};
    for (int seed = 0; seed < kSeedCount; ++seed) {
      HandshakePair pair(*satellite_, *station_, seed, max_datagram_bytes);
      pair.run_until_idle(/*fault_probability=*/0.1);
      ASSERT_EQ(pair.get_states(), std::pair(Established, Established)) << seed;
      total_duration += pair.now.time_since_epoch();
    }
    EXPECT_LT(total_duration / kSeedCount, max_datagram_bytes == 256 ? 600ms : 300ms);
  }
}

TEST_P(CredentialsTest, InitiatorBacksOffWithoutPeer) {
  const auto handshake = satellite_->start_handshake(true, 1400, 1, {});
  std::vector<Duration> timeouts;
  for (TimePoint now; timeouts.size() < 9; now = *handshake->get_wake_time()) {
    ASSERT_TRUE(handshake->poll_datagram(now));
    ASSERT_FALSE(handshake->poll_datagram(*handshake->get_wake_time() - 1ns));
    timeouts.push_back(*handshake->get_wake_time() - now);
  }
  EXPECT_THAT(timeouts, testing::ElementsAre(100ms, 100ms, 100ms, 100ms, 100ms, 200ms, 400ms, 800ms, 800ms));
}

TEST_P(CredentialsTest, ReplayedHandshakeEstablishesNeitherSide) {
  HandshakePair recorded(*satellite_, *station_);
  recorded.run_until_idle();
  const HandshakePair replayed(*satellite_, *station_, /*seed=*/2);
  for (const auto& side : replayed.sides) {
    for (const Bytes& datagram : recorded.transcript) side->handle_datagram(datagram, {});
    EXPECT_EQ(side->get_state(), Failed);
  }
}

TEST_P(CredentialsTest, ForeignAuthorityIsRefused) {
  HandshakePair pair(*station_, *foreign_ground_);
  pair.run_until_idle();
  ASSERT_EQ(pair.get_states(), std::pair(Failed, Failed));
  EXPECT_THAT(pair.sides[0]->get_error().message, HasSubstr("not issued by the configured CA"));
  EXPECT_FALSE(verify_signer(*satellite_, *foreign_ground_, SignaturePurpose::Receipt));
}

TEST_P(CredentialsTest, RevocationAppliesToHandshakesAndCachedSigners) {
  ASSERT_EQ(verify_signer(*station_, *ground_, SignaturePurpose::Receipt), kGround.identity);
  station_->add_revoked(kGround.identity.id);
  EXPECT_FALSE(verify_signer(*station_, *ground_, SignaturePurpose::Receipt));
  expect_refused_peer(*station_, *ground_, "ground-0 (ID 3) is revoked");
}

TEST_P(CredentialsTest, OperatorCannotActAsNode) { expect_refused_peer(*station_, *operator_, "operator certificate"); }

TEST_P(CredentialsTest, OnlyGroundNodesSignReceiptsAndOnlyOperatorsSignFleetDocuments) {
  for (const Credentials* signer : {satellite_.get(), station_.get(), ground_.get(), operator_.get()}) {
    SCOPED_TRACE(signer->get_identity().name);
    EXPECT_EQ(verify_signer(*satellite_, *signer, SignaturePurpose::Receipt).has_value(), signer == ground_.get());
    EXPECT_EQ(verify_signer(*satellite_, *signer, SignaturePurpose::Release).has_value(), signer == ground_.get());
    EXPECT_EQ(verify_signer(*satellite_, *signer, SignaturePurpose::FleetDocument).has_value(),
              signer == operator_.get());
  }
}

TEST_P(CredentialsTest, ForgedSignatureIsRefused) {
  constexpr auto kPurpose = SignaturePurpose::Receipt;
  Bytes message = to_bytes(kMessage);
  Bytes signature = ground_->sign(kPurpose, message);
  Bytes certificate = to_bytes(ground_->get_certificate());
  EXPECT_FALSE(satellite_->verify(SignaturePurpose::Release, message, signature, certificate));
  EXPECT_FALSE(satellite_->verify(kPurpose, message, station_->sign(kPurpose, message), certificate));
  EXPECT_FALSE(satellite_->verify(kPurpose, message, {}, certificate));
  EXPECT_FALSE(satellite_->verify(kPurpose, message, signature, {}));
  for (Bytes* input : {&message, &signature, &certificate}) {
    for (std::uint8_t& byte : *input) {
      byte ^= 0x10;
      ASSERT_FALSE(satellite_->verify(kPurpose, message, signature, certificate)) << &byte - input->data();
      byte ^= 0x10;
    }
    input->push_back(0);
    EXPECT_FALSE(satellite_->verify(kPurpose, message, signature, certificate));
    input->pop_back();
  }
  EXPECT_TRUE(satellite_->verify(kPurpose, message, signature, certificate));
}

TEST(X509CredentialsTest, WrongWallClockAffectsNeitherHandshakesNorSignatures) {
  const auto authority = CertificateAuthority::create();
  const auto authority_key = parse_private_key_pem(authority.get_private_key_pem()).value();
  // A validity period in the past is what a clock in the future observes, and the reverse.
  for (const char* validity_time : {"19900101000000Z", "29900101000000Z"}) {
    const auto issue_with_validity = [&](const CertificateSubject& subject) {
      PemCredentials pem = authority.issue_credentials(subject).value();
      const auto certificate = parse_certificate_pem(pem.certificate).value();
      EXPECT_TRUE(ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate.get()), validity_time));
      EXPECT_TRUE(ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate.get()), validity_time));
      EXPECT_TRUE(X509_sign(certificate.get(), authority_key.get(), EVP_sha256()));
      pem.certificate = format_certificate_pem(*certificate);
      return make_credentials(pem).value();
    };
    const auto station = issue_with_validity(kStation);
    const auto ground = issue_with_validity(kGround);
    HandshakePair pair(*station, *ground);
    pair.run_until_idle();
    EXPECT_EQ(pair.get_states(), std::pair(Established, Established));
    EXPECT_TRUE(verify_signer(*station, *ground, SignaturePurpose::Receipt));
  }
}

TEST(SimulatedCredentialsTest, SizesMatchX509) {
  std::vector<double> sizes[2];
  for (const bool is_simulated : {false, true}) {
    const auto satellite = issue_credentials(is_simulated, kSatellite);
    const auto station = issue_credentials(is_simulated, kStation);
    HandshakePair pair(*satellite, *station);
    pair.run_until_idle();
    for (const Bytes& datagram : pair.transcript) sizes[is_simulated].push_back(datagram.size());
    sizes[is_simulated].push_back(station->get_certificate().size());
    sizes[is_simulated].push_back(station->sign(SignaturePurpose::Receipt, kMessage).size());
  }
  EXPECT_THAT(sizes[1], testing::Pointwise(testing::DoubleNear(16), sizes[0]));
}

TEST(SimulatedCredentialsTest, CipherWithoutPayloadStillRejectsModifiedPackets) {
  const auto satellite = make_simulated_credentials(kSatellite.identity, {.has_payload = false});
  const auto station = make_simulated_credentials(kStation.identity, {.has_payload = false});
  HandshakePair pair(*satellite, *station);
  pair.run_until_idle();
  const SessionKeys sender = pair.sides[0]->take_session_keys();
  const SessionKeys receiver = pair.sides[1]->take_session_keys();
  EXPECT_TRUE(can_decrypt(*sender.send_cipher, *receiver.receive_cipher));
  EXPECT_FALSE(can_decrypt(*sender.send_cipher, *sender.receive_cipher));
  Bytes sealed(kMessage.size() + kPacketTagBytes);
  Bytes opened(kMessage.size());
  sender.send_cipher->seal(1, {}, kMessage, sealed.data());
  EXPECT_FALSE(receiver.receive_cipher->open(2, {}, sealed, opened.data()));
  EXPECT_FALSE(receiver.receive_cipher->open(1, kMessage, sealed, opened.data()));
  sealed[0] ^= 1;
  EXPECT_FALSE(receiver.receive_cipher->open(1, {}, sealed, opened.data()));
}

}  // namespace
}  // namespace crossflow
