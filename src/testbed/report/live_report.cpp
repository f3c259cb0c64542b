#include "testbed/report/live_report.hpp"

#include "daemon/http/http_server.hpp"
#include "testbed/report/report_data.hpp"
#include "testbed/report/report_page.hpp"

namespace crossflow {
namespace {

/// Scoring competes with the nodes for CPU, so the record is rewritten during at most a twentieth of the time.
constexpr int kPauseMultiple = 20;

}  // namespace

Result<std::unique_ptr<LiveReport>> LiveReport::start(std::uint16_t port, std::filesystem::path run_directory,
                                                      RecordWriter write_record) {
  ASSIGN_OR_RETURN(SocketAddress address, SocketAddress::parse(fmt::format("127.0.0.1:{}", std::max<int>(port, 1))));
  address.storage.sin6_port = htons(port);
  ASSIGN_OR_RETURN(FileDescriptor listener, listen_on_tcp(address));
  socklen_t address_size = sizeof(address.storage);
  if (::getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address.storage), &address_size) != 0) {
    return make_errno_error(ErrorCode::Io, "cannot read the address of the live report");
  }

  std::unique_ptr<LiveReport> report(new LiveReport(std::move(run_directory), std::move(write_record)));
  HttpRouter router;
  const auto add_route = [&](const char* path, const char* content_type, Renderer render) {
    router.add_route({"GET", path, {}, [=, self = report.get()](const HttpRequest&) -> Result<HttpResponse> {
                        ASSIGN_OR_RETURN(std::string body, self->render_record(render));
                        return HttpResponse{.body = std::move(body), .content_type = content_type};
                      }});
  };
  add_route("/", "text/html; charset=utf-8", render_report_page);
  add_route("/data.json", "application/json", read_report_data);
  report->url_ = fmt::format("http://{}/", to_string(address));
  report->server_ = std::make_unique<HttpServer>(std::move(listener), std::move(router),
                                                 HttpLimits{.max_connections = 32, .idle_timeout = 30s});
  return report;
}

LiveReport::LiveReport(std::filesystem::path run_directory, RecordWriter write_record)
    : run_directory_(std::move(run_directory)), write_record_(std::move(write_record)) {}

LiveReport::~LiveReport() = default;

Result<std::string> LiveReport::render_record(Renderer render) {
  const std::lock_guard lock(mutex_);
  if (const TimePoint start_time = std::chrono::steady_clock::now(); start_time >= next_write_time_) {
    RETURN_IF_ERROR(write_record_());
    next_write_time_ = start_time + kPauseMultiple * (std::chrono::steady_clock::now() - start_time);
  }
  return render(run_directory_);
}

}  // namespace crossflow
