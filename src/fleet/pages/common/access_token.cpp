#include "fleet/pages/common/access_token.hpp"

#include <csignal>

#include "base/crypto/sha256.hpp"
#include "base/text/text_file.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxTokenFileBytes = 1024;
constexpr int kStatusUnauthorized = 401;

}  // namespace

Result<std::string> read_token_file(const std::string& path) {
  ASSIGN_OR_RETURN(std::string token, read_text_file(path, kMaxTokenFileBytes));
  token.erase(token.find_last_not_of(" \t\r\n") + 1);
  if (token.size() < kMinTokenLength ||
      !std::ranges::all_of(token, [](char byte) { return byte > ' ' && byte <= '~'; })) {
    return make_error(ErrorCode::InvalidArgument,
                      "the token file {} must hold one word of at least {} ASCII characters", path, kMinTokenLength);
  }
  using std::filesystem::perms;
  std::error_code error;
  if ((std::filesystem::status(path, error).permissions() & perms::others_read) != perms::none)
    return make_error(ErrorCode::InvalidArgument, "every user can read the token file {}; run chmod o-r on it", path);
  return token;
}

bool has_bearer_token(const HttpRequest& request, const std::string& token) {
  return compute_sha256(as_byte_view(request.get_header("Authorization"))) ==
         compute_sha256(as_byte_view("Bearer " + token));
}

HttpResponse make_token_refusal() {
  HttpResponse response = make_error_response({ErrorCode::Unauthenticated, "the access token is missing or wrong"});
  response.status = kStatusUnauthorized;
  response.headers.emplace_back("WWW-Authenticate", "Bearer");
  return response;
}

bool is_loopback(const SocketAddress& address) {
  const std::string text = to_string(address);
  return text.starts_with("127.") || text.starts_with("[::1]:");
}

Result<> serve_until_signal(const SocketAddress& address, std::vector<HttpRoute> routes,
                            std::vector<std::string> host_names,
                            const std::function<std::string(const std::string& url)>& describe_url) {
  // The server's threads inherit the mask.
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  for (const int number : {SIGINT, SIGTERM}) sigaddset(&stop_signals, number);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  ASSIGN_OR_RETURN(const auto server, PageServer::start(address, std::move(routes), std::move(host_names)));
  if (!is_loopback(address)) fmt::print(stderr, "crossflow: warning: the token and the data are not encrypted\n");
  fmt::print("{}\n", describe_url(server->get_url()));
  std::fflush(stdout);
  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  return {};
}

}  // namespace crossflow
