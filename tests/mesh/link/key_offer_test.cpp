#include "mesh/link/key_offer.hpp"

#include <gtest/gtest.h>

#include "testbed/simulated_credentials/simulated_credentials.hpp"

namespace crossflow {
namespace {

class KeyOfferTest : public testing::Test {
 protected:
  Bytes make_offer(Duration time) {
    return encode_key_offer(satellite_->encapsulate_key(station_->get_certificate(), ++seed_).value(),
                            satellite_->get_certificate(), WallTime(time));
  }

  const std::unique_ptr<Credentials> satellite_ = make_simulated_credentials({1, Role::Satellite, "satellite"});
  const std::unique_ptr<Credentials> station_ = make_simulated_credentials({2, Role::Station, "station"});
  std::uint64_t seed_ = 0;
};

TEST_F(KeyOfferTest, OfferIsAcceptedOnceWhateverTheSkewAndTheRestartTime) {
  for (const Duration skew : {-2s, 0s, 2s}) {
    const Bytes offer = make_offer(100s + skew);
    KeyOfferAcceptor acceptor(*station_, TimePoint(0s));
    ASSERT_TRUE(acceptor.accept_offer(offer, {}, TimePoint(100s)));
    KeyOfferAcceptor restarted(*station_, TimePoint(100s));
    for (Duration time = 100s; time < 120s; time += 500ms) {
      EXPECT_TRUE(acceptor.accept_offer(make_offer(time), {}, TimePoint(time)));
      EXPECT_FALSE(acceptor.accept_offer(offer, {}, TimePoint(time)));
      EXPECT_FALSE(restarted.accept_offer(offer, {}, TimePoint(time)));
    }
    EXPECT_FALSE(acceptor.accept_offer(offer, {.offset = -20s}, TimePoint(120s))) << "after a step of the clock";
    EXPECT_TRUE(restarted.accept_offer(make_offer(120s), {}, TimePoint(120s)));
  }
}

TEST_F(KeyOfferTest, OnlyFreshOffersAreAcceptedAfterBothClocksStepBack) {
  KeyOfferAcceptor acceptor(*station_, TimePoint(0s));
  const Bytes first_offer = make_offer(400s);
  ASSERT_TRUE(acceptor.accept_offer(first_offer, {}, TimePoint(400s)));
  ASSERT_TRUE(acceptor.accept_offer(make_offer(500s), {}, TimePoint(500s)));
  EXPECT_TRUE(acceptor.accept_offer(make_offer(201s), {.offset = -300s}, TimePoint(501s)));
  EXPECT_FALSE(acceptor.accept_offer(first_offer, {.offset = -300s}, TimePoint(700s)));
}

TEST_F(KeyOfferTest, RevocationAppliesToAnOfferInFlightAndToTheNextKey) {
  const Bytes offer = make_offer(100s);
  station_->add_revoked(1);
  EXPECT_FALSE(KeyOfferAcceptor(*station_, TimePoint(0s)).accept_offer(offer, {}, TimePoint(100s)));
  satellite_->add_revoked(2);
  EXPECT_FALSE(satellite_->encapsulate_key(station_->get_certificate(), 1));
}

TEST_F(KeyOfferTest, CorruptOfferAndAnotherStationFail) {
  Bytes offer = make_offer(100s);
  KeyOfferAcceptor acceptor(*station_, TimePoint(0s));
  for (std::uint8_t& byte : offer) {
    byte ^= 1;
    ASSERT_FALSE(acceptor.accept_offer(offer, {}, TimePoint(100s)));
    byte ^= 1;
  }
  const auto other_station = make_simulated_credentials({3, Role::Station, "other"});
  EXPECT_FALSE(KeyOfferAcceptor(*other_station, TimePoint(0s)).accept_offer(offer, {}, TimePoint(100s)));
  EXPECT_TRUE(acceptor.accept_offer(offer, {}, TimePoint(100s)));
}

}  // namespace
}  // namespace crossflow
