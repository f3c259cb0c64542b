#include "daemon/http/http_connection.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/status.hpp>

#include "api/socket_stream.hpp"

namespace crossflow {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;

constexpr std::uint32_t kMaxHeaderBytes = 32 << 10;
constexpr std::size_t kReadBufferBytes = 64 << 10;
/// An unread body up to this size is discarded, which keeps the connection usable.
constexpr std::uint64_t kMaxDiscardedBodyBytes = 1 << 20;
constexpr Duration kLingerTimeout = 2s;

/// Discards input for a while, because many clients read the response only after they have sent the whole body.
void linger_before_close(SocketStream& stream) {
  shutdown(stream.get_descriptor(), SHUT_WR);
  stream.set_timeout(kLingerTimeout);
  const TimePoint deadline = TimePoint::clock::now() + kLingerTimeout;
  Bytes discarded(kReadBufferBytes);
  beast::error_code error;
  while (!error && TimePoint::clock::now() < deadline) stream.read_some({discarded.data(), discarded.size()}, error);
}

/// Parses one request.
class RequestReader final : public ContentReader {
 public:
  RequestReader(SocketStream& stream, beast::flat_buffer& buffer) : stream_(stream), buffer_(buffer) {
    parser_.header_limit(kMaxHeaderBytes);
    parser_.body_limit(std::numeric_limits<std::uint64_t>::max());  // The spool limits uploads.
  }

  beast::error_code read_header() {
    beast::error_code error;
    http::read_header(stream_, buffer_, parser_, error);
    awaits_continue_ = !error && beast::iequals(parser_.get()[http::field::expect], "100-continue");
    return error;
  }

  HttpRequest get_request() {
    HttpRequest request{std::string(parser_.get().method_string()), std::string(parser_.get().target()), {}, *this};
    if (const auto length = parser_.content_length()) request.body_bytes = *length;
    request.is_chunked = parser_.chunked();
    request.get_header = [this](const char* name) { return std::string(parser_.get()[name]); };
    return request;
  }

  Result<std::size_t> read_bytes(MutableByteView destination) override {
    if (!parser_.is_done() && std::exchange(awaits_continue_, false))
      stream_.write_text("HTTP/1.1 100 Continue\r\n\r\n");
    http::buffer_body::value_type& body = parser_.get().body();
    body.data = destination.data();
    body.size = destination.size();
    beast::error_code error;
    if (!parser_.is_done()) http::read(stream_, buffer_, parser_, error);
    if (error && error != http::error::need_buffer) {
      has_failed_ = true;
      // A node that stops also ends the input, and its client must then retry.
      if (error == http::error::partial_message || error.category() == boost::system::system_category()) {
        return make_error(ErrorCode::Unavailable, "the request body is incomplete: {}", error.message());
      }
      return make_error(ErrorCode::InvalidArgument, "the request body is malformed: {}", error.message());
    }
    return destination.size() - body.size;
  }

  /// Returns true if the connection can carry another request.
  bool finish_request() {
    if (!parser_.is_done() && !has_failed_ && !awaits_continue_) {
      const auto remaining_bytes = parser_.content_length_remaining();
      if (remaining_bytes && *remaining_bytes <= kMaxDiscardedBodyBytes) {
        Bytes discarded(*remaining_bytes);
        if (!read_bytes(discarded)) return false;
      }
    }
    return parser_.is_done() && parser_.keep_alive();
  }

  [[nodiscard]] bool has_input() const { return parser_.got_some(); }

 private:
  SocketStream& stream_;
  beast::flat_buffer& buffer_;
  http::request_parser<http::buffer_body> parser_;
  bool awaits_continue_ = false;
  bool has_failed_ = false;
};

std::string format_response(const HttpResponse& response, bool keep_alive, bool has_body) {
  std::string text =
      fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: {}\r\n", response.status,
                  std::string(http::obsolete_reason(http::int_to_status(response.status))), response.content_type,
                  response.body.size(), keep_alive ? "keep-alive" : "close");
  for (const auto& [name, value] : response.headers) text += fmt::format("{}: {}\r\n", name, value);
  text += "\r\n";
  if (has_body) text += response.body;
  return text;
}

HttpResponse make_header_error_response(const beast::error_code& error) {
  const bool is_too_large = error == http::error::header_limit || error == http::error::buffer_overflow;
  return make_error_response(
      {ErrorCode::InvalidArgument, is_too_large ? fmt::format("the request header exceeds {} bytes", kMaxHeaderBytes)
                                                : fmt::format("malformed HTTP request: {}", error.message())});
}

}  // namespace

void serve_http_connection(int descriptor, const HttpRouter& router, const Result<ApiCaller>& caller,
                           Duration timeout) {
  SocketStream stream(descriptor);
  stream.set_timeout(timeout);
  if (!caller) {
    stream.write_text(format_response(make_error_response(caller.error()), /*keep_alive=*/false, /*has_body=*/true));
    return linger_before_close(stream);
  }
  beast::flat_buffer buffer(kReadBufferBytes);
  buffer.reserve(kReadBufferBytes);  // Beast reads no more than the capacity at a time.
  for (bool keep_alive = true; keep_alive;) {
    RequestReader reader(stream, buffer);
    if (const beast::error_code error = reader.read_header()) {
      if (!reader.has_input()) return;
      stream.write_text(format_response(make_header_error_response(error), /*keep_alive=*/false, /*has_body=*/true));
      break;
    }
    HttpRequest request = reader.get_request();
    request.caller = *caller;
    const FileDescriptor attached = stream.take_attached_descriptor();
    request.attached_descriptor = attached.get();
    request.is_abandoned = [descriptor] { return has_peer_closed(descriptor); };
    const HttpResponse response = router.handle_request(request);
    keep_alive = reader.finish_request();
    if (!stream.write_text(format_response(response, keep_alive, request.method != "HEAD"))) return;
  }
  linger_before_close(stream);
}

bool has_peer_closed(int descriptor) {
  pollfd entry{descriptor, 0, 0};  // POLLHUP and POLLERR are always reported.
  return poll(&entry, 1, 0) > 0;
}

void refuse_http_connection(int descriptor, std::string reason) {
  const HttpResponse response = make_error_response({ErrorCode::Unavailable, std::move(reason)});
  SocketStream(descriptor).write_text(format_response(response, /*keep_alive=*/false, /*has_body=*/true));
}

}  // namespace crossflow
