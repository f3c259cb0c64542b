#include "tests/ground/store/minio_server.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "tests/support/free_port.hpp"

namespace crossflow {

bool MinioServer::is_installed() {
  const bool is_executable = ::access(MINIO_PROGRAM, X_OK) == 0;
  const char* const ci_value = std::getenv("CI");
  if (ci_value != nullptr && std::string_view(ci_value) == "true") CROSSFLOW_CHECK(is_executable);
  return is_executable;
}

MinioServer::MinioServer() {
  const std::string address = fmt::format("127.0.0.1:{}", find_free_port());
  settings_ = {.bucket = "imagery",
               .endpoint_url = "http://" + address,
               .credentials = make_fixed_credentials({"test-user", "test-password"})};
  const std::string home_variable = "HOME=" + directory_.get_path();
  const std::string data_directory = directory_.get_path() + "/data";
  const char* const environment[] = {home_variable.c_str(),
                                     "MINIO_ROOT_USER=test-user",
                                     "MINIO_ROOT_PASSWORD=test-password",
                                     "MINIO_UPDATE=off",
                                     "MINIO_CALLHOME_ENABLE=off",
                                     "MINIO_BROWSER=off",
                                     nullptr};
  process_id_ = ::fork();
  CROSSFLOW_CHECK(process_id_ >= 0);
  if (process_id_ == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::execle(MINIO_PROGRAM, "minio", "server", "--quiet", "--address", address.c_str(), data_directory.c_str(), nullptr,
             environment);
    ::_exit(EXIT_FAILURE);
  }

  ::setenv("no_proxy", "127.0.0.1", /*replace=*/1);
  S3Client client(settings_);
  const TimePoint deadline = std::chrono::steady_clock::now() + 2min;
  while (!client.send_request({.method = "PUT"}) && !client.send_request({.method = "HEAD"})) {
    CROSSFLOW_CHECK(std::chrono::steady_clock::now() < deadline);
    std::this_thread::sleep_for(50ms);
  }
}

MinioServer::~MinioServer() {
  ::kill(process_id_, SIGKILL);
  ::waitpid(process_id_, nullptr, 0);
}

}  // namespace crossflow
