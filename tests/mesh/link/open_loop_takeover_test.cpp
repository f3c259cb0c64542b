// When a key offer replaces a two-way session whose feedback is not yet overdue.
#include <gtest/gtest.h>

#include "mesh/link/key_offer.hpp"
#include "tests/mesh/link/link_pair.hpp"

namespace crossflow {
namespace {

class OpenLoopTakeoverTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(pair_.run_until_usable()); }

  Bytes deliver_offer(const Credentials& satellite, TimePoint offer_time) {
    Bytes offer =
        encode_key_offer(satellite.encapsulate_key(pair_.receiver.credentials->get_certificate(), ++seed_).value(),
                         satellite.get_certificate(), WallClock().to_wall_time(offer_time));
    pair_.receiver.link->handle_key_offer(offer, acceptor_, pair_.now);
    return offer;
  }

  /// Polls neither link, so the station's probes stay unsent, as they stay queued behind a narrow return path.
  void deliver_offers(const Credentials& satellite, int offer_count, OptionalTime offer_time = {}) {
    for (int index = 0; index < offer_count; ++index) {
      pair_.now += kKeyOfferLifetime;
      deliver_offer(satellite, offer_time.value_or(pair_.now));
    }
  }

  LinkPair pair_{{.receiver_role = Role::Station}};
  KeyOfferAcceptor acceptor_{*pair_.receiver.credentials, TimePoint(0s)};
  std::uint64_t seed_ = 0;
};

TEST_F(OpenLoopTakeoverTest, NewOfferReplacesAnAbandonedSession) {
  deliver_offers(*pair_.sender.credentials, 3);
  EXPECT_TRUE(pair_.receiver.get_status().is_open_loop);
}

TEST_F(OpenLoopTakeoverTest, OfferThatMayPrecedeTheSessionDoesNotEndIt) {
  deliver_offers(*pair_.sender.credentials, 3, /*offer_time=*/pair_.now + 1s);
  EXPECT_EQ(pair_.receiver.down_count, 0U);
}

TEST_F(OpenLoopTakeoverTest, OfferOfAnotherSatelliteEndsNoSession) {
  deliver_offers(*make_simulated_credentials({3, Role::Satellite, "other"}, {/*has_payload=*/false}), 3);
  EXPECT_EQ(pair_.receiver.down_count, 0U);
}

TEST_F(OpenLoopTakeoverTest, OfferThatOnePortIgnoresIsAcceptedOnceByAnother) {
  const auto satellite = make_simulated_credentials({3, Role::Satellite, "other"}, {/*has_payload=*/false});
  deliver_offers(*satellite, 3);
  pair_.now += kKeyOfferLifetime;
  const Bytes offer = deliver_offer(*satellite, pair_.now);
  for (const bool is_first_copy : {true, false}) {
    LinkEndpoint other_port(pair_.options.settings, pair_.receiver.plan, pair_.receiver.credentials->get_identity());
    other_port.link->handle_key_offer(offer, acceptor_, pair_.now);
    EXPECT_EQ(other_port.get_status().is_open_loop, is_first_copy) << other_port.get_status().connection_error;
  }
}

TEST_F(OpenLoopTakeoverTest, OfferEndsNoSessionWhosePeerAnswers) {
  for (int index = 0; index < 10; ++index) {
    pair_.run_for(3s);
    deliver_offer(*pair_.sender.credentials, pair_.now);
  }
  EXPECT_EQ(pair_.receiver.down_count, 0U);
}

}  // namespace
}  // namespace crossflow
