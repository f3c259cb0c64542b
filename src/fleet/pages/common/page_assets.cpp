#include "fleet/pages/common/page_assets.hpp"

#include "fleet/pages/common/page_server.hpp"

namespace crossflow {

std::string get_common_style() {
  return
#include "fleet/pages/common/style.inc"
      ;
}

std::string get_common_script() {
  return
#include "fleet/pages/common/script.inc"
      ;
}

HttpRoute make_constant_route(const char* path, const char* content_type, std::string body) {
  const HttpResponse response{.body = std::move(body), .content_type = content_type};
  return {"GET", path, {}, [response](const HttpRequest& /*request*/) { return response; }};
}

void add_page_routes(std::vector<HttpRoute>& routes, const char* page, const char* script) {
  routes.push_back(make_constant_route("/", kHtmlContentType, page));
  routes.push_back(make_constant_route("/style.css", "text/css; charset=utf-8", get_common_style()));
  routes.push_back(make_constant_route("/script.js", "text/javascript; charset=utf-8", get_common_script() + script));
}

}  // namespace crossflow
