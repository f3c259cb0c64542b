// HTTP/1.1 on one blocking stream socket.
#pragma once

#include <semaphore>

#include "daemon/http/http_router.hpp"

namespace crossflow {

/// Serves requests until the peer closes the connection, sends a malformed request or is silent for `timeout`. If
/// `caller` is an error, sends that as the only response. All connections of a user share `large_responses`.
void serve_http_connection(int descriptor, const HttpRouter& router, const Result<ApiCaller>& caller, Duration timeout,
                           std::counting_semaphore<>& large_responses);
/// Returns false for a peer that has only ended its own output, because that still reads the response.
bool has_peer_closed(int descriptor);
/// Sends status 503 on a new connection, without reading a request. Does not block.
void refuse_http_connection(int descriptor, std::string reason);

}  // namespace crossflow
