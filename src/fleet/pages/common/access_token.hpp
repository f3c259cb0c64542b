// Servers on TCP whose clients present a bearer token.
#pragma once

#include "fleet/pages/common/page_server.hpp"

namespace crossflow {

inline constexpr std::size_t kMinTokenLength = 32;

/// Refuses a short token, and a file that every user can read.
Result<std::string> read_token_file(const std::string& path);
/// Its duration does not depend on the matching prefix.
bool has_bearer_token(const HttpRequest& request, const std::string& token);
HttpResponse make_token_refusal();

bool is_loopback(const SocketAddress& address);
/// Runs a PageServer until SIGINT or SIGTERM. Prints the line that `describe_url` returns once it listens.
Result<> serve_until_signal(const SocketAddress& address, std::vector<HttpRoute> routes,
                            std::vector<std::string> host_names,
                            const std::function<std::string(const std::string& url)>& describe_url);

}  // namespace crossflow
