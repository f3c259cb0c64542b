#include "api/common/api_json.hpp"

#include <gmock/gmock.h>

namespace crossflow {
namespace {

TEST(ApiJsonTest, RefusesASizeThatIsNotAnUnsignedInteger) {
  const std::string text = encode_json(TransferReport{{.size = 4242}});
  EXPECT_EQ(decode_transfer_report(text).value().status.size, 4242);
  for (const char* size : {"-1", "0.5", "1e308", "18446744073709551616"}) {
    EXPECT_FALSE(decode_transfer_report(std::string(text).replace(text.find("4242"), 4, size))) << size;
  }
}

}  // namespace
}  // namespace crossflow
