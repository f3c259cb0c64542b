#include "tests/ground/store/mock_s3_server.hpp"

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <future>
#include <list>
#include <sstream>
#include <thread>

#include "base/crypto/sha256.hpp"

namespace crossflow {
namespace {

namespace http = boost::beast::http;
using Tcp = boost::asio::ip::tcp;
using Request = MockS3Server::Request;
using Response = MockS3Server::Response;

constexpr std::size_t kPageSize = 3;

std::string make_entity_tag(const std::string& content) {
  return fmt::format(R"("{}")", std::hash<std::string>()(content));
}

std::string decode_component(std::string text) {
  for (std::size_t index = text.find('%'); index != std::string::npos; index = text.find('%', index + 1)) {
    text.replace(index, 3, as_string_view(*parse_hex(text.substr(index + 1, 2))));
  }
  return text;
}

std::string make_element(std::string_view name, std::string_view text) {
  return fmt::format("<{0}><![CDATA[{1}]]></{0}>", name, text);
}

std::string get_operation(http::verb method, const Request& request) {
  const bool has_upload = request.query.contains("uploadId");
  if (request.query.contains("delete")) return "DeleteObjects";
  if (request.key.empty()) return request.query.contains("uploads") ? "ListMultipartUploads" : "ListObjects";
  if (method == http::verb::post) return has_upload ? "CompleteMultipartUpload" : "CreateMultipartUpload";
  if (method == http::verb::put) return has_upload ? "UploadPart" : "PutObject";
  if (method == http::verb::delete_) return has_upload ? "AbortMultipartUpload" : "DeleteObject";
  return has_upload ? "ListParts" : "GetObject";
}

Request parse_request(http::request<http::string_body>& message) {
  Request request{.is_conditional = message[http::field::if_none_match] == "*",
                  .checksum = std::string(message["x-amz-checksum-sha256"]),
                  .range = std::string(message[http::field::range]),
                  .body = std::move(message.body())};
  const std::string authorization(message[http::field::authorization]);
  request.access_key_id = authorization.substr(0, authorization.find('/')).substr(authorization.find('=') + 1);
  std::istringstream target{std::string(message.target())};
  std::getline(target, request.key, '?');
  request.key = decode_component(request.key.substr(request.key.find('/', 1) + 1));
  for (std::string parameter; std::getline(target, parameter, '&');) {
    const std::size_t separator = parameter.find('=');
    request.query[parameter.substr(0, separator)] = decode_component(parameter.substr(separator + 1));
  }
  request.operation = get_operation(message.method(), request);
  return request;
}

/// Returns the page of `items` (marker and XML) that follows `marker`.
Response make_page(const std::map<std::string, std::string>& items, std::string marker, std::string_view marker_name) {
  std::string body;
  auto item = items.upper_bound(marker);
  for (std::size_t count = 0; count < kPageSize && item != items.end(); ++count, ++item) {
    body += item->second;
    marker = item->first;
  }
  return {200, fmt::format("<Result>{}<IsTruncated>{}</IsTruncated>{}</Result>", body, item != items.end(),
                           make_element(marker_name, marker))};
}

struct Bucket {
  struct Part {
    std::string identity_xml;
    std::string content;
    std::string checksum;
  };
  struct MultipartUpload {
    std::string key;
    std::map<int, Part> parts;
  };

  Response execute_request(Request& request) {
    if (request.query.contains("uploadId")) return execute_upload_request(request);
    if (request.operation == "ListObjects") return list_objects(request);
    if (request.operation == "ListMultipartUploads") return list_uploads(request);
    if (request.operation == "GetObject") return get_object(request);
    if (request.operation == "CreateMultipartUpload") {
      const std::string upload_id = fmt::format("id_+/={}", next_number++);
      uploads[upload_id].key = request.key;
      return {200, fmt::format("<Result>{}</Result>", make_element("UploadId", upload_id))};
    }
    if (request.operation == "DeleteObjects") {
      std::erase_if(objects, [&](const auto& object) {
        return request.body.find("<Key>" + object.first + "</Key>") != std::string::npos;
      });
      return {200, "<DeleteResult/>"};
    }
    if (request.operation == "DeleteObject") {
      objects.erase(request.key);
      return {204};
    }
    if (request.is_conditional && objects.contains(request.key)) {
      return MockS3Server::make_failure(412, "PreconditionFailed");
    }
    objects[request.key] = request.body;
    return {.checksum = request.checksum.empty() ? "" : encode_s3_checksum(compute_sha256(as_byte_view(request.body))),
            .entity_tag = make_entity_tag(request.body)};
  }

  Response get_object(const Request& request) {
    const auto object = objects.find(request.key);
    if (object == objects.end()) return MockS3Server::make_failure(404, "NoSuchKey");
    std::size_t first = 0;
    std::size_t last = 0;
    if (std::sscanf(request.range.c_str(), "bytes=%zu-%zu", &first, &last) != 2)
      return {200, object->second, checksums[request.key], make_entity_tag(object->second)};
    return {206, object->second.substr(first, last + 1 - first), "", make_entity_tag(object->second)};
  }

  Response list_objects(Request& request) {
    const std::string& prefix = request.query["prefix"];
    std::map<std::string, std::string> items;
    for (const auto& [key, content] : objects) {
      if (!key.starts_with(prefix)) continue;
      const std::string name = request.query.contains("delimiter") ? key.substr(0, key.find('/', prefix.size())) : key;
      items[name] = name == key
                        ? fmt::format("<Contents>{}{}</Contents>", make_element("Key", key),
                                      make_element("ETag", make_entity_tag(content)))
                        : fmt::format("<CommonPrefixes>{}</CommonPrefixes>", make_element("Prefix", name + "/"));
    }
    return make_page(items, request.query["continuation-token"], "NextContinuationToken");
  }

  Response list_uploads(Request& request) {
    std::map<std::string, std::string> items;
    for (const auto& [id, upload] : uploads) {
      if (!upload.key.starts_with(request.query["prefix"])) continue;
      items[id] = fmt::format("<Upload>{}{}</Upload>", make_element("Key", upload.key), make_element("UploadId", id));
    }
    return make_page(items, request.query["upload-id-marker"], "NextUploadIdMarker");
  }

  Response execute_upload_request(Request& request) {
    const auto upload = uploads.find(request.query["uploadId"]);
    if (upload == uploads.end()) return MockS3Server::make_failure(404, "NoSuchUpload");
    std::map<int, Part>& parts = upload->second.parts;
    if (request.operation == "UploadPart") {
      const int number = std::stoi(request.query["partNumber"]);
      parts[number] = {fmt::format("<PartNumber>{}</PartNumber><ETag>{}</ETag>", number, next_number++), request.body,
                       request.checksum};
      return {.entity_tag = std::to_string(next_number - 1)};
    }
    if (request.operation == "ListParts") {
      std::map<std::string, std::string> items;
      for (const auto& [number, part] : parts) {
        items[fmt::format("{:05}", number)] =
            fmt::format("<Part>{}<Size>{}</Size>{}</Part>", part.identity_xml, part.content.size(),
                        make_element("ChecksumSHA256", part.checksum));
      }
      return make_page(items, request.query["part-number-marker"], "NextPartNumberMarker");
    }
    if (request.operation == "CompleteMultipartUpload") {
      std::string content;
      Sha256 composite;
      for (const auto& [number, part] : parts) {
        if (request.body.find(part.identity_xml) == std::string::npos) {
          return MockS3Server::make_failure(400, "InvalidPart");
        }
        content += part.content;
        composite.update(compute_sha256(as_byte_view(part.content)));
      }
      checksums[request.key] = fmt::format("{}-{}", encode_s3_checksum(composite.finish()), parts.size());
      objects[request.key] = std::move(content);
    }
    uploads.erase(upload);
    if (request.operation == "AbortMultipartUpload") return {204};
    return {200, fmt::format("<{0}>{1}</{0}>", "CompleteMultipartUploadResult",
                             make_element("ChecksumSHA256", checksums[request.key]))};
  }

  std::map<std::string, std::string> objects;
  std::map<std::string, std::string> checksums;  ///< Of completed uploads, by key.
  std::map<std::string, MultipartUpload> uploads;
  int next_number = 0;
};

}  // namespace

struct MockS3Server::State {
  void accept_connections() {
    boost::system::error_code error;
    for (Tcp::socket socket = acceptor.accept(error); !error; socket = acceptor.accept(error)) {
      connections.remove_if(
          [](const auto& connection) { return connection.wait_for(0s) == std::future_status::ready; });
      connections.push_back(std::async(std::launch::async, &State::serve_connection, this, std::move(socket)));
    }
  }

  /// Ends with an exception when the client closes the connection.
  void serve_connection(Tcp::socket socket) {
    socket.set_option(Tcp::no_delay(true));
    boost::beast::flat_buffer buffer;
    buffer.reserve(64 << 10);
    while (true) {
      http::request_parser<http::string_body> parser;
      parser.body_limit(1 << 30);
      http::read_header(socket, buffer, parser);
      if (parser.get().count(http::field::expect) != 0) {
        http::write(socket, http::response<http::string_body>(http::status::continue_, 11));
      }
      if (!parser.is_done()) http::read(socket, buffer, parser);
      Response response = handle_request(parse_request(parser.get()));
      if (response.status == 0) return;
      http::response<http::string_body> message(static_cast<http::status>(response.status), 11,
                                                std::move(response.body));
      if (!response.checksum.empty()) message.set("x-amz-checksum-sha256", response.checksum);
      if (!response.entity_tag.empty()) message.set(http::field::etag, response.entity_tag);
      if (response.has_request_id) message.set("x-amz-request-id", "1");
      for (const auto& [name, value] : response.other_headers) message.set(name, value);
      message.prepare_payload();
      if (parser.get().method() == http::verb::head) message.body().clear();
      http::write(socket, message);
    }
  }

  Response handle_request(Request request) {
    const auto execute = [&] {
      const std::lock_guard bucket_lock(mutex);
      return bucket.execute_request(request);
    };
    std::unique_lock lock(mutex);
    const Interceptor current_interceptor = interceptor;
    lock.unlock();
    return current_interceptor ? current_interceptor(request, execute) : execute();
  }

  std::mutex mutex;
  Bucket bucket;
  Interceptor interceptor;
  boost::asio::io_context context;
  Tcp::acceptor acceptor{context, {boost::asio::ip::address_v4::loopback(), 0}};
  std::list<std::future<void>> connections;
  std::jthread accept_thread{[this] { accept_connections(); }};
};

MockS3Server::MockS3Server() {
  ::setenv("no_proxy", "127.0.0.1", /*replace=*/1);
  state_ = std::make_unique<State>();
}

MockS3Server::~MockS3Server() { ::shutdown(state_->acceptor.native_handle(), SHUT_RDWR); }

Response MockS3Server::make_failure(unsigned status, std::string_view code) {
  return {status, fmt::format("<Error><Code>{}</Code><Message>Injected.</Message></Error>", code)};
}

S3Settings MockS3Server::get_settings() const {
  return {.bucket = "imagery",
          .endpoint_url = fmt::format("http://127.0.0.1:{}", state_->acceptor.local_endpoint().port()),
          .credentials = make_fixed_credentials({"test-user", "test-password"}),
          .retry_delay = 0ms};
}

void MockS3Server::set_interceptor(Interceptor interceptor) {
  const std::lock_guard lock(state_->mutex);
  state_->interceptor = std::move(interceptor);
}

void MockS3Server::clear_bucket() {
  const std::lock_guard lock(state_->mutex);
  state_->bucket = {};
}

void MockS3Server::remove_object(const std::string& key) {
  const std::lock_guard lock(state_->mutex);
  state_->bucket.objects.erase(key);
}

std::vector<std::string> MockS3Server::list_keys() const {
  const std::lock_guard lock(state_->mutex);
  std::vector<std::string> keys;
  for (const auto& [key, content] : state_->bucket.objects) keys.push_back(key);
  return keys;
}

std::size_t MockS3Server::get_upload_count() const {
  const std::lock_guard lock(state_->mutex);
  return state_->bucket.uploads.size();
}

}  // namespace crossflow
