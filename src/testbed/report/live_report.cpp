#include "testbed/report/live_report.hpp"

#include "fleet/pages/common/page_server.hpp"
#include "testbed/report/report_page.hpp"

namespace crossflow {
namespace {

/// Scoring competes with the nodes for CPU, so the record is rewritten during at most a twentieth of the time.
constexpr int kPauseMultiple = 20;
/// The server paces a page's refreshes, so that nearly always a request is waiting when the run ends. A page's own
/// timer would not do: a browser delays those of a background tab by up to a minute.
constexpr Duration kRefreshDelay = 2s;
/// A page that sends no request this long after a response has been closed.
constexpr Duration kDrawingTimeout = 5s;

}  // namespace

LiveReport::LiveReport(std::filesystem::path run_directory)
    : source_{.run_directory = std::move(run_directory), .is_running = true} {}

LiveReport::~LiveReport() {
  if (source_.is_running) publish_outcome("the launcher has failed");
}

Result<std::string> LiveReport::start_serving(std::uint16_t port, RecordWriter write_record) {
  write_record_ = std::move(write_record);
  const auto make_route = [this](const char* path, const char* content_type, Renderer render, Duration delay) {
    return HttpRoute{"GET", path, {}, [=, this](const HttpRequest& /*request*/) -> Result<HttpResponse> {
                       ASSIGN_OR_RETURN(std::string body, render_record(render, delay));
                       return HttpResponse{.body = std::move(body), .content_type = content_type};
                     }};
  };
  ASSIGN_OR_RETURN(const SocketAddress address, parse_listen_address(fmt::format("127.0.0.1:{}", port)));
  ASSIGN_OR_RETURN(
      server_,
      PageServer::start(address, {make_route("/", kHtmlContentType, render_report_page, 0s),
                                  make_route("/data.json", "application/json", read_report_data, kRefreshDelay)}));
  return server_->get_url();
}

void LiveReport::stop_recording() {
  const std::lock_guard lock(mutex_);
  write_record_ = nullptr;
}

void LiveReport::publish_outcome(std::string abort_reason) {
  std::unique_lock lock(mutex_);
  write_record_ = nullptr;
  source_.is_running = false;
  source_.abort_reason = std::move(abort_reason);
  has_changed_.notify_all();
  has_changed_.wait_until(lock, drawing_deadline_, [this] { return drawing_page_count_ == 0; });
  has_changed_.wait(lock, [this] { return request_count_ == 0; });
}

Result<std::string> LiveReport::render_record(Renderer render, Duration delay) {
  std::unique_lock lock(mutex_);
  if (TimePoint::clock::now() > drawing_deadline_) drawing_page_count_ = 0;
  if (drawing_page_count_ > 0) --drawing_page_count_;
  ++request_count_;
  has_changed_.wait_for(lock, delay, [this] { return !source_.is_running; });
  has_changed_.wait(lock, [this] { return !source_.is_running || write_record_; });
  --request_count_;
  has_changed_.notify_all();

  if (const TimePoint start_time = TimePoint::clock::now(); write_record_ && start_time >= next_write_time_) {
    RETURN_IF_ERROR(write_record_());
    next_write_time_ = start_time + kPauseMultiple * (TimePoint::clock::now() - start_time);
  }
  Result<std::string> body = render(source_);
  if (source_.is_running) {
    ++drawing_page_count_;
    drawing_deadline_ = TimePoint::clock::now() + kDrawingTimeout;
  }
  return body;
}

}  // namespace crossflow
