#include "ground/s3/curl_pool.hpp"

#include <gtest/gtest.h>

#include <condition_variable>
#include <thread>

#include "tests/ground/store/mock_s3_server.hpp"

namespace crossflow {
namespace {

TEST(CurlPoolTest, ThreadsThatWaitForASlowServerShareALimitOfRequests) {
  constexpr std::size_t kThreadCount = 6;
  constexpr std::size_t kLimit = CurlPool::kMaxSharedRequestCount + kThreadCount;
  static_assert(kThreadCount * CurlPool::kMaxConcurrentRequestCount > kLimit);
  std::mutex mutex;
  std::condition_variable changed;
  std::size_t request_count = 0;
  std::size_t max_request_count = 0;
  const TimePoint reply_time = TimePoint::clock::now() + 2s;
  MockS3Server server;
  server.set_interceptor([&](MockS3Server::Request&, const auto&) {
    std::unique_lock lock(mutex);
    max_request_count = std::max(max_request_count, ++request_count);
    changed.wait_until(lock, reply_time, [] { return false; });
    --request_count;
    return MockS3Server::Response();
  });
  const S3Settings settings = server.get_settings();
  const std::vector<CurlRequest> requests(
      CurlPool::kMaxConcurrentRequestCount,
      {.url = fmt::format("{}/{}/key", *settings.endpoint_url, settings.bucket), .stall_timeout = 60s});
  CurlPool pool(std::nullopt);
  std::vector<std::jthread> threads;
  while (threads.size() < kThreadCount) {
    threads.emplace_back([&] {
      for (const Result<CurlResponse>& response : pool.perform_requests(requests)) EXPECT_TRUE(response);
    });
  }
  threads.clear();
  EXPECT_GT(max_request_count, 0);
  EXPECT_LE(max_request_count, kLimit);
}

}  // namespace
}  // namespace crossflow
