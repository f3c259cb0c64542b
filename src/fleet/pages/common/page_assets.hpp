// The style sheet and the JavaScript components that the pages share.
#pragma once

#include <string>

#include "daemon/http/http_router.hpp"

namespace crossflow {

std::string get_common_style();
/// A page appends its own script, which can then call every top-level function of this one.
std::string get_common_script();
HttpRoute make_constant_route(const char* path, const char* content_type, std::string body);
/// Adds the routes "/", "/style.css" and "/script.js".
void add_page_routes(std::vector<HttpRoute>& routes, const char* page, const char* script);

}  // namespace crossflow
