#include <gmock/gmock.h>

#include "ground/s3/aws_credential_sources.hpp"
#include "ground/s3/aws_profile.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

using testing::HasSubstr;

class AwsCredentialCacheTest : public testing::Test {
 protected:
  /// Returns the number of the fetch that gave the credentials, or the error.
  std::string get_key_at(Duration elapsed) {
    now_ = kStartTime + elapsed;
    const auto credentials = cache_.get_credentials(now_);
    return credentials ? credentials->access_key_id : describe_result(credentials);
  }

  WallTime now_;
  int fetch_count_ = 0;
  bool is_source_down_ = false;
  AwsCredentialCache cache_{[this]() -> Result<AwsCredentials> {
    ++fetch_count_;
    if (is_source_down_) return make_error(ErrorCode::Io, "the source is down");
    return AwsCredentials{.access_key_id = std::to_string(fetch_count_), .expiry_time = now_ + 1h};
  }};
};

TEST_F(AwsCredentialCacheTest, RenewsFiveMinutesBeforeTheExpiry) {
  EXPECT_EQ(get_key_at(0s), "1");
  EXPECT_EQ(get_key_at(55min - 1s), "1");
  EXPECT_EQ(get_key_at(55min), "2");
}

TEST_F(AwsCredentialCacheTest, KeepsValidCredentialsWhileTheSourceIsDown) {
  EXPECT_EQ(get_key_at(0s), "1");
  is_source_down_ = true;
  EXPECT_EQ(get_key_at(56min), "1");
  EXPECT_EQ(get_key_at(56min + 1s), "1");
  EXPECT_EQ(fetch_count_, 2);
  EXPECT_EQ(get_key_at(1h), "unavailable: cannot get AWS credentials: the source is down");
  is_source_down_ = false;
  EXPECT_EQ(get_key_at(61min), "4");
}

TEST_F(AwsCredentialCacheTest, RefusalRenewsAtALimitedRate) {
  EXPECT_EQ(get_key_at(0s), "1");
  cache_.request_renewal();
  EXPECT_EQ(get_key_at(1s), "1");
  EXPECT_EQ(get_key_at(1min), "2");
}

TEST(AwsCredentialsTest, ParsesEachFormOfTheExpiryTime) {
  const auto parse = [](std::string_view field) {
    return parse_json_credentials(fmt::format(R"({{"AccessKeyId": "id", "SecretAccessKey": "secret", {}}})", field));
  };
  for (const char* time :
       {"08:00:00Z", "08:00:00", "08:00:00 UTC", "08:00:00.000Z", "08:00:00+00:00", "09:30:00+01:30"})
    EXPECT_EQ(require_value(parse(fmt::format(R"("Expiration": "2027-01-15T{}")", time))).expiry_time, kStartTime)
        << time;
  EXPECT_THAT(describe_result(parse(R"("Expiration": "tomorrow")")), HasSubstr("RFC 3339"));
  EXPECT_FALSE(parse(R"("Token": "a\r\nHeader: b")"));
}

TEST(AwsProfileTest, ParsesFilesAsEditorsSaveThem) {
  const std::string text =
      "\xEF\xBB\xBF[ site ] # comment\r\n; a = b\r\nRegion=x\r\ns3 =\r\n  region = nested\r\n\r\nkey = a=b "
      "\r\n[other]\r\nkey = c";
  EXPECT_EQ(parse_aws_profile(text, "site"), (AwsProfile{{"region", "x"}, {"s3.region", "nested"}, {"key", "a=b"}}));
}

TEST(AwsProfileTest, SplitsWordsWithoutExpansion) {
  EXPECT_THAT(split_quoted_words(R"( a\ b "c \"d\" \e" '$f;'"" '')"),
              testing::ElementsAre("a b", R"(c "d" \e)", "$f;", ""));
}

TEST(AwsProfileTest, ChinaRegionsHaveTheirOwnDomain) {
  EXPECT_EQ(get_default_endpoint("sts", "cn-north-1"), "https://sts.cn-north-1.amazonaws.com.cn");
}

}  // namespace
}  // namespace crossflow
