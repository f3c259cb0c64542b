#include "api/client/http_client.hpp"

#include <poll.h>
#include <sys/un.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>

#include "api/common/api_json.hpp"
#include "api/common/socket_stream.hpp"

namespace crossflow {
namespace {

namespace http = boost::beast::http;
using Response = http::response<http::string_body>;

/// A body up to this size goes with its header. A larger one waits until the node has reserved space for it.
constexpr std::uint64_t kMaxImmediateBodyBytes = 64 << 10;
constexpr std::size_t kUploadBufferBytes = 128 << 10;
constexpr std::size_t kResponseBufferBytes = 64 << 10;
/// After the deadline, a request continues only while it makes progress at least this often.
constexpr Duration kOverdueStallTimeout = 2s;
constexpr Duration kProgressInterval = 100ms;

/// Returns true if the peer has sent something, or has closed the connection.
bool has_input(int descriptor) {
  pollfd entry{descriptor, POLLIN, 0};
  return poll(&entry, 1, 0) > 0;
}

struct Upload {
  ContentReader& reader;
  std::optional<std::uint64_t> size;
  std::uint64_t offset = 0;

  Result<std::size_t> read_bytes(MutableByteView buffer) {
    if (size) buffer = buffer.first(std::min<std::uint64_t>(buffer.size(), *size - offset));
    if (buffer.empty()) return 0;
    ASSIGN_OR_RETURN(const std::size_t count, reader.read_bytes(buffer));
    if (count == 0 && size)
      return make_error(ErrorCode::InvalidArgument, "the contents end after {} of {} bytes", offset, *size);
    offset += count;
    return count;
  }
};

}  // namespace

/// One request and its response. The client gets its connection back only after a success.
class HttpClient::Exchange {
 public:
  explicit Exchange(HttpClient& client, Duration wait_time = 0s, const AttachedFile* file = nullptr)
      : client_(client),
        timeout_(client.timeout_ + wait_time),
        file_(file),
        connection_(std::move(client.connection_)) {}

  /// `remainder` has further header fields, the end of the header and any immediate body. `write_body` runs after the
  /// status 100.
  Result<std::string> run_request(std::string_view method, const std::string& target, std::string_view remainder,
                                  const std::function<Result<>()>& write_body = nullptr) {
    if (client_.has_stalled_after_deadline_) return make_no_response_error("timeout");
    if (!connection_ || has_input(connection_.get())) RETURN_IF_ERROR(open_connection());
    RETURN_IF_ERROR(write_text(fmt::format("{} {} HTTP/1.1\r\nHost: localhost\r\n{}", method, target, remainder),
                               file_ != nullptr ? file_->descriptor : -1));
    ASSIGN_OR_RETURN(Response response, read_response());
    if (write_body && response.result() == http::status::continue_) {
      RETURN_IF_ERROR(write_body());
      ASSIGN_OR_RETURN(response, read_response());
    }
    // A client that waits for a retry must not occupy one of its user's connections.
    if (response.result_int() / 100 != 2) return tl::make_unexpected(decode_error(response.body()));
    if (response.keep_alive()) client_.connection_ = std::move(connection_);
    return std::move(response.body());
  }

  /// Stops early if the node has already answered.
  Result<> write_upload(Upload& upload) {
    for (Bytes buffer(kUploadBufferBytes); !has_input(connection_.get());) {
      ASSIGN_OR_RETURN(const std::size_t count, upload.read_bytes(buffer));
      const std::string_view chunk = as_string_view(buffer).substr(0, count);
      RETURN_IF_ERROR(upload.size ? write_text(chunk) : write_text(fmt::format("{:x}\r\n{}\r\n", count, chunk)));
      if (count == 0) break;
    }
    return {};
  }

  /// A closed connection is no error here, because the node may have sent its reason.
  Result<> write_text(std::string_view text, int attached_descriptor = -1) {
    for (progress_time_ = TimePoint::clock::now(); !text.empty();) {
      if (SocketStream(connection_.get()).write_prefix(text, attached_descriptor)) {
        attached_descriptor = -1;
        progress_time_ = TimePoint::clock::now();
      } else if (errno == EAGAIN) {
        RETURN_IF_ERROR(check_progress());
      } else {
        shutdown(connection_.get(), SHUT_WR);
        break;
      }
    }
    return {};
  }

 private:
  Result<> open_connection() {
    const std::string& path = client_.socket_path_;
    sockaddr_un address{.sun_family = AF_UNIX};
    if (path.copy(address.sun_path, sizeof(address.sun_path) - 1) < path.size())
      return make_error(ErrorCode::InvalidArgument, "the socket path {} is too long", path);
    connection_ = FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    SocketStream(connection_.get()).set_timeout(kProgressInterval);
    while (connect(connection_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
      if (errno != EAGAIN && errno != EINTR)
        return make_errno_error(ErrorCode::Unavailable, "cannot connect to a node at {}", path);
      RETURN_IF_ERROR(check_progress());
    }
    return {};
  }

  Result<Response> read_response() {
    SocketStream stream(connection_.get());
    http::response_parser<http::string_body> parser;
    parser.body_limit(UINT64_MAX);
    buffer_.reserve(kResponseBufferBytes);  // Beast reads no more than the capacity at a time.
    while (!parser.is_done()) {
      boost::system::error_code error;
      if (http::read_some(stream, buffer_, parser, error) > 0) progress_time_ = TimePoint::clock::now();
      if (error && error != boost::system::errc::timed_out) return make_no_response_error(error.message());
      RETURN_IF_ERROR(check_progress());
    }
    return parser.release();
  }

  Result<> check_progress() {
    const TimePoint now = TimePoint::clock::now();
    // The node moves the offset of the attached file as it reads.
    if (const off_t offset = file_ != nullptr ? lseek(file_->descriptor, 0, SEEK_CUR) : 0; offset != file_offset_) {
      file_->on_read(std::max<off_t>(offset - std::exchange(file_offset_, offset), 0));
      progress_time_ = now;
    }
    client_.has_stalled_after_deadline_ = now - kOverdueStallTimeout > std::max(client_.deadline_, progress_time_);
    if (client_.has_stalled_after_deadline_ || now - progress_time_ > timeout_)
      return make_no_response_error("timeout");
    return {};
  }

  [[nodiscard]] tl::unexpected<Error> make_no_response_error(std::string_view reason) const {
    return make_error(ErrorCode::Unavailable, "the node at {} did not answer: {}", client_.socket_path_, reason);
  }

  HttpClient& client_;
  const Duration timeout_;
  const AttachedFile* file_;
  FileDescriptor connection_;
  boost::beast::flat_buffer buffer_;
  TimePoint progress_time_ = TimePoint::clock::now();
  off_t file_offset_ = 0;
};

HttpClient::HttpClient(std::string socket_path, Duration timeout, OptionalTime deadline)
    : socket_path_(std::move(socket_path)), timeout_(timeout), deadline_(deadline.value_or(TimePoint::max())) {}

Result<std::string> HttpClient::send_get(const std::string& target, Duration wait_time) {
  return Exchange(*this, wait_time).run_request("GET", target, "\r\n");
}

Result<std::string> HttpClient::send_post(const std::string& target, std::string_view body) {
  return Exchange(*this).run_request("POST", target, fmt::format("Content-Length: {}\r\n\r\n{}", body.size(), body));
}

Result<std::string> HttpClient::stream_post(const std::string& target, ContentReader& body,
                                            std::optional<std::uint64_t> size) {
  Upload upload{body, size};
  if (size && *size <= kMaxImmediateBodyBytes) {
    Bytes bytes(*size);
    while (upload.offset < *size) RETURN_IF_ERROR(upload.read_bytes(std::span(bytes).subspan(upload.offset)));
    return send_post(target, as_string_view(bytes));
  }
  const std::string framing = size ? fmt::format("Content-Length: {}", *size) : "Transfer-Encoding: chunked";
  Exchange exchange(*this);
  return exchange.run_request("POST", target, framing + "\r\nExpect: 100-continue\r\n\r\n",
                              [&] { return exchange.write_upload(upload); });
}

Result<std::string> HttpClient::post_file(const std::string& target, const AttachedFile& file) {
  lseek(file.descriptor, 0, SEEK_SET);
  Exchange exchange(*this, 0s, &file);
  return exchange.run_request("POST", target, "Content-Length: 1\r\nExpect: 100-continue\r\n\r\n", [&] {
    return file.check_unchanged().and_then([&] { return exchange.write_text("\n"); });
  });
}

}  // namespace crossflow
