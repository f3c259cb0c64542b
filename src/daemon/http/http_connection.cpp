#include "daemon/http/http_connection.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/status.hpp>

#include "api/common/socket_stream.hpp"
#include "base/crypto/md5.hpp"

namespace crossflow {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;

constexpr std::uint32_t kMaxHeaderBytes = 32 << 10;
constexpr std::size_t kReadBufferBytes = 64 << 10;
/// An unread body up to this size is discarded, which keeps the connection usable.
constexpr std::uint64_t kMaxDiscardedBodyBytes = 1 << 20;
constexpr Duration kLingerTimeout = 2s;
constexpr Duration kLargeResponseTimeout = 10s;
constexpr Duration kLargeResponsePollInterval = 10ms;
/// A local client is assumed to read its file at least this fast.
constexpr std::uint64_t kMinClientReadBytesPerSecond = 1 << 20;

/// Discards input for a while, because many clients read the response only after they have sent the whole body.
void linger_before_close(SocketStream& stream) {
  shutdown(stream.get_descriptor(), SHUT_WR);
  stream.set_timeout(kLingerTimeout);
  const TimePoint deadline = TimePoint::clock::now() + kLingerTimeout;
  Bytes discarded(kReadBufferBytes);
  // Unlike SocketStream, recv() accepts no descriptor, whose close() could wait for the client's FUSE file system.
  for (ssize_t count = 1; count > 0 && TimePoint::clock::now() < deadline;)
    count = TEMP_FAILURE_RETRY(recv(stream.get_descriptor(), discarded.data(), discarded.size(), 0));
}

/// Returns how long a body may pause; zero is unlimited. A local client cannot vanish without closing its connection.
/// It may wait for a producer, or read its file a second time before it sends the last bytes.
Duration get_body_timeout(const HttpRequest& request, Duration idle_timeout) {
  if (!request.caller.user_id) return idle_timeout;
  if (request.is_chunked) return 0s;
  const std::uint64_t read_seconds = request.body_bytes.value_or(0) / kMinClientReadBytesPerSecond;
  return idle_timeout + std::chrono::seconds(std::min<std::uint64_t>(read_seconds, 24h / 1s));
}

Result<> acquire_large_response(std::counting_semaphore<>& large_responses, int descriptor) {
  const TimePoint deadline = TimePoint::clock::now() + kLargeResponseTimeout;
  while (!large_responses.try_acquire_for(kLargeResponsePollInterval)) {
    if (has_peer_closed(descriptor) || TimePoint::clock::now() > deadline)
      return make_error(ErrorCode::Unavailable, "this user has not read {} large responses", kMaxLargeResponses);
  }
  return {};
}

/// Handlers take a body for the whole of its contents, unencoded.
Result<> check_body_format(const HttpRequest& request) {
  const auto refuse_header = [&](const char* name) {
    return make_error(ErrorCode::InvalidArgument,
                      "{} is {:?}, but a request's body must be the whole contents, unencoded", name,
                      request.get_header(name));
  };
  for (const auto& [name, allowed] :
       {std::pair("Content-Range", ""), {"Content-Encoding", "identity"}, {"Transfer-Encoding", "chunked"}}) {
    if (const std::string value = request.get_header(name); !value.empty() && !beast::iequals(value, allowed))
      return refuse_header(name);
  }
  constexpr std::string_view kFormType = "multipart/form-data";
  if (beast::iequals(request.get_header("Content-Type").substr(0, kFormType.size()), std::string(kFormType)))
    return refuse_header("Content-Type");
  return {};
}

/// Parses one request.
class RequestReader final : public ContentReader {
 public:
  RequestReader(SocketStream& stream, beast::flat_buffer& buffer) : stream_(stream), buffer_(buffer) {
    parser_.header_limit(kMaxHeaderBytes);
    parser_.body_limit(std::numeric_limits<std::uint64_t>::max());  // The spool limits uploads.
  }

  beast::error_code read_header() {
    const beast::error_code error = parse_header();
    awaits_continue_ = !error && beast::iequals(parser_.get()[http::field::expect], "100-continue");
    expected_md5_ = get_header("Content-MD5");
    if (!expected_md5_.empty()) md5_.emplace();
    return error;
  }

  HttpRequest get_request() {
    HttpRequest request{std::string(parser_.get().method_string()), std::string(parser_.get().target()), {}, *this};
    if (const auto length = parser_.content_length()) request.body_bytes = *length;
    request.is_chunked = parser_.chunked();
    request.get_header = [this](const char* name) { return get_header(name); };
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
    const std::size_t count = destination.size() - body.size;
    RETURN_IF_ERROR(verify_bytes(destination.first(count)));
    return count;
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
  /// A repeated field is one list, so no value escapes a check.
  [[nodiscard]] std::string get_header(const char* name) const {
    std::string values;
    for (auto [field, end] = parser_.get().equal_range(name); field != end; ++field)
      values += (values.empty() ? "" : ", ") + std::string(field->value());
    return values;
  }

  /// Withholds the last bytes of a body that does not match its Content-MD5.
  Result<> verify_bytes(ByteView bytes) {
    if (!md5_) return verification_;
    md5_->update(bytes);
    if (!parser_.is_done()) return {};
    if (const std::string actual = md5_->finish_as_base64(); actual != expected_md5_) {
      verification_ = make_error(ErrorCode::InvalidArgument, "Content-MD5 is {:?}, but that of the body is {}",
                                 expected_md5_, actual.empty() ? "unavailable on this node" : actual);
    }
    md5_.reset();
    return verification_;
  }

  /// The parser's own limit does not count the fields that it has already consumed.
  beast::error_code parse_header() {
    for (std::size_t header_bytes = 0;;) {
      beast::error_code error = http::error::need_more;
      const std::size_t parsed_bytes = buffer_.size() > 0 ? parser_.put(buffer_.data(), error) : 0;
      buffer_.consume(parsed_bytes);
      header_bytes += parsed_bytes;
      if (header_bytes > kMaxHeaderBytes) return http::error::header_limit;
      if (error != http::error::need_more) return error;
      if (header_bytes + buffer_.size() > kMaxHeaderBytes) return http::error::header_limit;
      buffer_.commit(stream_.read_some(buffer_.prepare(kReadBufferBytes - buffer_.size()), error));
      if (error) return error;
    }
  }

  SocketStream& stream_;
  beast::flat_buffer& buffer_;
  http::request_parser<http::buffer_body> parser_;
  std::string expected_md5_;
  std::optional<Md5> md5_;
  Result<> verification_;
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

void serve_http_connection(int descriptor, const HttpRouter& router, const Result<ApiCaller>& caller, Duration timeout,
                           std::counting_semaphore<>& large_responses) {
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
    const auto release_reservation = [](std::counting_semaphore<>* semaphore) { semaphore->release(); };
    std::unique_ptr<std::counting_semaphore<>, decltype(release_reservation)> reservation;
    request.reserve_large_response = [&] {
      return acquire_large_response(large_responses, descriptor).map([&] { reservation.reset(&large_responses); });
    };
    const Result<> body_format = check_body_format(request);
    stream.set_timeout(get_body_timeout(request, timeout));
    const HttpResponse response =
        body_format ? router.handle_request(request) : make_error_response(body_format.error());
    stream.set_timeout(timeout);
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
