// The HTTP API: a satellite's real routes behind its real connection handler, and the client's response decoders.
#include <sys/socket.h>

#include <thread>

#include "api/common/api_json.hpp"
#include "api/common/node_report.hpp"
#include "daemon/http/http_connection.hpp"
#include "daemon/process/fleet_routes.hpp"
#include "daemon/runtime/task_queue.hpp"
#include "node/satellite/satellite_node.hpp"
#include "satellite/service/transfer_routes.hpp"
#include "satellite/service/transfer_service.hpp"
#include "satellite/service/upload_journal.hpp"
#include "satellite/watch/checksum_format.hpp"
#include "tests/fuzz/targets/fuzz_host.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

/// Returns the server's output for one connection. `poll_node` runs on this thread until the connection closes.
std::string exchange_bytes(std::string_view input, const HttpRouter& router, TaskQueue& tasks,
                           const std::function<void()>& poll_node) {
  int descriptors[2];
  CROSSFLOW_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors) == 0);
  const FileDescriptor client(descriptors[0]);
  send(client.get(), input.data(), input.size(), MSG_DONTWAIT);
  shutdown(client.get(), SHUT_WR);
  const std::jthread server([&] {
    std::counting_semaphore<> large_responses(kMaxLargeResponses);
    serve_http_connection(FileDescriptor(descriptors[1]).get(), router, ApiCaller{.is_operator = true}, 60s,
                          large_responses);
  });

  std::string output;
  while (true) {
    tasks.wait_for_input({descriptors, 1}, TimePoint::clock::now() + 1ms);
    poll_node();
    char buffer[4096];
    const ssize_t byte_count = recv(client.get(), buffer, sizeof(buffer), MSG_DONTWAIT);
    if (byte_count == 0 || (byte_count < 0 && errno != EAGAIN)) return output;
    if (byte_count > 0) output.append(buffer, byte_count);
  }
}

bool run_http_requests(std::string_view input) {
  TimePoint now;
  FuzzHost host(0, Role::Satellite);
  const TemporaryDirectory directory;  // The server's thread writes too, and a simulated disk belongs to one thread.
  const NodeEnvironment environment{host.credentials, host.executor, get_posix_file_system(),
                                    directory.get_path() + "/state", host.random()};
  const auto node = require_value(SatelliteNode::open(host.settings, environment, now));
  TaskQueue tasks;
  UploadJournal uploads(environment.file_system, environment.state_directory, environment.executor);
  TransferService service(*node, tasks, uploads);
  service.get_events().close();  // Long polls return at once.
  HttpRouter router;
  add_transfer_routes(router, &service, [] {});
  add_fleet_routes(router, host.credentials.get_identity(), node->get_fleet_agent(), tasks);
  const std::string output = exchange_bytes(input, router, tasks, [&] {
    now += FuzzHost::kPollInterval;
    tasks.run_tasks(now);
    node->poll(now, host);
    host.run_jobs(now);
  });
  return output.starts_with("HTTP/1.1 2") && output.find("HTTP/1.1 4") == std::string::npos;
}

std::string make_request(std::string_view method, std::string_view target, ByteView body = {}) {
  return fmt::format("{} /v1/{} HTTP/1.1\r\nHost: node\r\nContent-Length: {}\r\n\r\n{}", method, target, body.size(),
                     as_string_view(body));
}

std::vector<std::string> make_request_seeds() {
  const std::string submission = make_request(
      "POST", "transfers?tenant=tenant&file_id=a&name=b%2Fc&priority=bulk&metadata.k=v+w", as_byte_view("contents"));
  std::vector<std::string> seeds{
      "POST /v1/transfers?tenant=tenant HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n",
      submission + make_request("GET", "transfers?tenant=tenant&state=queued&after=a/b&limit=5"),
      submission + make_request("GET", "transfers/tenant/a?timeout_s=0"),
      make_request("GET", "events?cursor=0-1&timeout_s=0"),
      make_request("POST", "fleet/policy-documents", encode_document_list(sign_sample_policy())) +
          make_request("GET", "fleet"),
      make_request("POST", "fleet/plan-chunks", encode_document_list(sign_sample_plan()))};
  for (const char* action : {"pause", "resume", "cancel", "priority?priority=urgent"}) {
    seeds.push_back(submission + make_request("POST", fmt::format("transfers/tenant/a/{}", action)));
  }
  return seeds;
}

bool run_api_response(std::string_view text) {
  const auto is_encodable = [](const auto& value) { return value && !encode_json(*value).empty(); };
  return is_encodable(decode_submit_response(text)) || is_encodable(decode_transfer_report(text)) ||
         is_encodable(decode_transfer_reports(text)) || is_encodable(decode_event_page(text)) ||
         is_encodable(decode_node_report(text)) || is_encodable(decode_writer_state(text)) || decode_paths(text) ||
         decode_error(text).code == ErrorCode::NoSpace;
}

std::vector<std::string> make_response_seeds() {
  const TransferStatus status{.key = {"tenant", "file"}, .name = "image.tif", .size = 9, .finished_time = kStartTime};
  return {encode_json(TransferReport{status, "share"}),
          encode_json(std::vector<TransferReport>{{status}}),
          encode_json(SubmitResponse{status}),
          encode_json(EventPage{{status}, "0-1"}),
          encode_json(NodeReport{.watches = {{.entries = {{"a", "rejected", "b"}}}}}),
          encode_json(WriterState::Present),
          encode_json(ProtectedPaths{{"/state", "/a.toml"}, {"/a.toml"}}),
          encode_json(Error{ErrorCode::NoSpace, "the spool is full"})};
}

}  // namespace

void add_api_targets(FuzzTargets& targets) {
  targets.push_back(make_text_target("http_requests", make_request_seeds(), run_http_requests));
  targets.push_back(make_text_target("api_responses", make_response_seeds(), run_api_response));
  const std::string hash(64, 'a');
  targets.push_back(make_text_target("checksum_markers", {hash + " *./a\r\n\\SHA256 (b\\n) = " + hash + "\n"},
                                     [](std::string_view text) { return parse_checksum_lines(text).has_value(); }));
}

}  // namespace crossflow
